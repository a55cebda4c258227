package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.serialization.SerializerConfigImpl;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.core.fs.CloseableRegistry;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.DefaultOperatorStateBackendBuilder;
import org.apache.flink.runtime.state.OperatorStateBackend;
import org.apache.flink.runtime.state.OperatorStateHandle;
import org.apache.flink.runtime.state.memory.MemCheckpointStreamFactory;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job of {@link Row} is restored with one more field. */
class HeldRecordStateTest {
  private static final List<Row> RECORDS = List.of(Row.ofKind(RowKind.UPDATE_BEFORE, 1L, 2L));

  private OperatorStateBackend backend;
  private HeldRecordState<Row> state;

  @BeforeEach
  void startJob() throws Exception {
    backend = createBackend(List.of());
    state = new HeldRecordState<>(backend, createSerializer(2));
  }

  @AfterEach
  void closeBackend() {
    backend.dispose();
  }

  @Test
  void restoresAnotherTypeOnceNoUpdateIsOpen() throws Exception {
    state.storeRecords(RECORDS);
    assertThat(restoreJob(2)).isEqualTo(RECORDS);
    state.storeRecords(List.of());

    assertThat(restoreJob(3)).isEmpty();
  }

  @Test
  void refusesAnotherTypeWithinAnUpdate() throws Exception {
    state.storeRecords(RECORDS);

    assertThatThrownBy(() -> restoreJob(3)).hasStackTraceContaining("with the former type");
  }

  @Test
  void migratesTheTypedStateOfEarlierReleases() throws Exception {
    storeTypedState();
    assertThat(restoreJob(2)).isEqualTo(RECORDS);
    state.storeRecords(List.of());

    assertThat(restoreJob(3)).isEmpty();
  }

  @Test
  void refusesAnotherTypeForTheTypedStateOfEarlierReleases() throws Exception {
    storeTypedState();

    assertThatThrownBy(() -> restoreJob(3)).hasStackTraceContaining("with the former type");
  }

  private void storeTypedState() throws Exception {
    backend
        .getUnionListState(
            new ListStateDescriptor<>("held-records", new ListSerializer<>(createSerializer(2))))
        .add(RECORDS);
  }

  /** Takes a checkpoint, and restores it with rows of {@code fieldCount} fields. */
  private List<Row> restoreJob(int fieldCount) throws Exception {
    var snapshot =
        backend.snapshot(
            1,
            1,
            new MemCheckpointStreamFactory(1 << 20),
            CheckpointOptions.forCheckpointWithDefaultLocation());
    snapshot.run();
    backend.dispose();
    backend = createBackend(List.of(snapshot.get().getJobManagerOwnedSnapshot()));
    state = new HeldRecordState<>(backend, createSerializer(fieldCount));
    return state.restoreRecords(getClass().getClassLoader());
  }

  private OperatorStateBackend createBackend(List<OperatorStateHandle> handles) throws Exception {
    return new DefaultOperatorStateBackendBuilder(
            getClass().getClassLoader(),
            new ExecutionConfig(),
            /* asynchronousSnapshots= */ false,
            handles,
            new CloseableRegistry())
        .build();
  }

  private static TypeSerializer<Row> createSerializer(int fieldCount) {
    return Types.ROW(Collections.nCopies(fieldCount, Types.LONG).toArray(TypeInformation<?>[]::new))
        .createSerializer(new SerializerConfigImpl());
  }
}
