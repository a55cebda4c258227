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
    first.addRecord("+a", 0, 0);
    first.addRecord("-a", 0, 3);
    first.addRecord("+b", 1, 0);

    RecordEmitter<String> second = createEmitter(List.of(first.getProgress("")));
    second.addRecord("+a", 0, 0);
    second.addRecord("-a", 0, 3);
    second.addRecord("+b", 1, 0);
    second.addRecord("+a", 0, 4);

    assertThat(records).containsExactly("+a", "+b", "-a", "+a");
  }

  @Test
  void retractionBeforeAnotherKeyOrABarrierIsEmittedOnceAsADelete() {
    RecordEmitter<String> emitter = createEmitter(List.of());
    emitter.addRecord("-a", 0, 0);
    emitter.addRecord("-b", 0, 1);
    emitter.endEpoch();

    assertThat(records).containsExactly("xa", "xb");
    assertThat(emitter.getProgress("").nextSequences()).containsExactly(2L, 0L);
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
