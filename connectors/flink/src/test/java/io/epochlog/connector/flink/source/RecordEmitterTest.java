package io.epochlog.connector.flink.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.VnodeRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A record is a sign and a key. A retraction without a successor gets the sign {@code x}. */
class RecordEmitterTest {
  private final List<String> records = new ArrayList<>();

  @Test
  void checkpointWithinAnUpdateRepeatsBothHalves() {
    RecordEmitter<String> first = createEmitter(List.of());
    addRecord(first, "+a", 0, 0);
    addRecord(first, "-a", 0, 3);
    addRecord(first, "+b", 1, 0);

    RecordEmitter<String> second = createEmitter(List.of(first.getProgress("")));
    addRecord(second, "+a", 0, 0);
    addRecord(second, "-a", 0, 3);
    addRecord(second, "+b", 1, 0);
    addRecord(second, "+a", 0, 4);

    assertThat(records).containsExactly("+a", "+b", "-a", "+a");
  }

  @Test
  void retractionBeforeAnotherKeyOrABarrierIsEmittedOnceAsADelete() {
    RecordEmitter<String> emitter = createEmitter(List.of());
    addRecord(emitter, "-a", 0, 0);
    addRecord(emitter, "-b", 0, 1);
    emitter.endEpoch();

    assertThat(records).containsExactly("xa", "xb");
    assertThat(emitter.getProgress("").nextSequences()).containsExactly(2L, 0L);
  }

  @Test
  void sourceWithoutAResolverDividesNoUpdateAndChangesNoRecord() {
    VnodeRange vnodes = new VnodeRange(0, 2);
    RecordEmitter<String> first = new RecordEmitter<>(records::add, null, vnodes, List.of());
    addRecord(first, "-a", 0, 0);
    addRecord(first, "+b", 1, 0);
    assertThat(records).containsExactly("+b");

    RecordEmitter<String> second =
        new RecordEmitter<>(records::add, null, vnodes, List.of(first.getProgress("")));
    addRecord(second, "-a", 0, 0);
    addRecord(second, "+b", 1, 0);
    addRecord(second, "+a", 0, 1);
    addRecord(second, "-b", 1, 1);
    second.endEpoch();

    assertThat(records).containsExactly("+b", "-a", "+a", "-b");
  }

  private static void addRecord(
      RecordEmitter<String> emitter, String record, int vnode, long sequence) {
    emitter.addRecord(record, vnode, sequence, /* isUpdateBefore= */ record.startsWith("-"));
  }

  private RecordEmitter<String> createEmitter(List<ReadProgress> restored) {
    return new RecordEmitter<>(records::add, new SignResolver(), new VnodeRange(0, 2), restored);
  }

  private static final class SignResolver implements UpdateResolver<String> {
    private static final long serialVersionUID = 1L;

    @Override
    public boolean isUpdateBefore(String record) {
      return record.startsWith("-");
    }

    @Override
    public String resolveUpdateBefore(String updateBefore, @Nullable String successor) {
      return updateBefore.replace('-', '+').equals(successor)
          ? updateBefore
          : updateBefore.replace('-', 'x');
    }
  }
}
