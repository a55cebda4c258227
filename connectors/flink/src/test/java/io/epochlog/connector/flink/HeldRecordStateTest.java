package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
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
import org.apache.flink.types.RowUtils;
import org.apache.flink.util.TemporaryClassLoaderContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job is restored with the same record type, or with another. */
class HeldRecordStateTest {
  private static final List<Row> RECORDS = List.of(Row.ofKind(RowKind.UPDATE_BEFORE, 1L, 2L));

  private static final Schema SCHEMA =
      new Schema(
          List.of(new Column("id", ColumnType.INT64), new Column("amount", ColumnType.INT64)),
          List.of("id"));
  private static final RecordDigests<Row> ROW_DIGESTS =
      new RecordDigests<>(SCHEMA, (record, row) -> row.setLong(0, record.<Long>getFieldAs(0)), "");

  @TempDir Path directory;
  private OperatorStateBackend backend;
  private HeldRecordState<Row> state;

  @BeforeEach
  void startJob() throws Exception {
    backend = createBackend(List.of());
    state = new HeldRecordState<>(backend, createSerializer(2), ROW_DIGESTS);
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
  void restoresTheFieldNamesOfRows() throws Exception {
    state.storeRecords(RECORDS);

    assertThat(restoreJob(2).get(0).getField("f1")).isEqualTo(2L);
  }

  @Test
  void refusesRowsWhoseFieldsHaveChangedPlaces() throws Exception {
    Row record =
        RowUtils.createRowWithNamedPositions(
            RowKind.UPDATE_BEFORE,
            new Object[] {1L, 2L},
            new LinkedHashMap<>(ImmutableMap.of("id", 0, "amount", 1)));
    createNamedState("id", "amount").storeRecords(List.of(record));
    restoreBackend();

    assertThatThrownBy(
            () -> createNamedState("amount", "id").restoreRecords(getClass().getClassLoader()))
        .hasStackTraceContaining("with the former type");
  }

  @Test
  void refusesAChangedPojoOnlyIfItGivesOtherColumns() throws Exception {
    assertThat(restorePayment(Types::POJO, "id", "amount", "fee")).hasSize(1);
    assertThatThrownBy(() -> restorePayment(Types::POJO, "id", "total"))
        .hasStackTraceContaining("with the former type");
  }

  /** Kryo writes the fields in the order of their names. */
  @Test
  void refusesAKryoClassWhoseFieldsHaveChangedPlaces() throws Exception {
    assertThat(restorePayment(Types::GENERIC, "id", "amount")).hasSize(1);
    assertThatThrownBy(() -> restorePayment(Types::GENERIC, "id", "income"))
        .hasStackTraceContaining("with the former type");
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

  @Test
  void refusesReorderedFieldsForTheTypedStateOfEarlierReleases() throws Exception {
    storeTypedState();
    restoreBackend();

    List<Row> records = createNamedState("f1", "f0").restoreRecords(getClass().getClassLoader());

    ExpectedFailure.assertFailsWith(
        "but was: 2L", () -> assertThat(records.get(0).getField("f0")).isEqualTo(1L));
  }

  private void storeTypedState() throws Exception {
    backend
        .getUnionListState(
            new ListStateDescriptor<>("held-records", new ListSerializer<>(createSerializer(2))))
        .add(RECORDS);
  }

  private HeldRecordState<Row> createNamedState(String... fieldNames) {
    TypeInformation<Row> type = Types.ROW_NAMED(fieldNames, Types.LONG, Types.LONG);
    return new HeldRecordState<>(
        backend,
        type.createSerializer(new SerializerConfigImpl()),
        new RecordDigests<>(
            SCHEMA,
            (record, row) -> row.setLong(0, record.<Long>getFieldAs("id")),
            type.toString()));
  }

  /** Stores a payment with an id and an amount, and restores it with {@code fieldNames}. */
  private List<Object> restorePayment(
      Function<Class<Object>, TypeInformation<Object>> typeCreator, String... fieldNames)
      throws Exception {
    Class<?> stored = PaymentClass.compileClass(directory, "id", "amount");
    Object payment = stored.getConstructor().newInstance();
    stored.getField("id").setLong(payment, 1);
    stored.getField("amount").setLong(payment, 2);
    try (var unused = TemporaryClassLoaderContext.of(stored.getClassLoader())) {
      createPaymentState(typeCreator, stored, "amount").storeRecords(List.of(payment));
    }
    restoreBackend();
    Class<?> restored = PaymentClass.compileClass(directory, fieldNames);
    try (var unused = TemporaryClassLoaderContext.of(restored.getClassLoader())) {
      return createPaymentState(typeCreator, restored, fieldNames[1])
          .restoreRecords(restored.getClassLoader());
    }
  }

  @SuppressWarnings("unchecked") // The class is known only at run time.
  private HeldRecordState<Object> createPaymentState(
      Function<Class<Object>, TypeInformation<Object>> typeCreator,
      Class<?> type,
      String amountName) {
    RowMapper<Object> mapper =
        (record, row) -> {
          try {
            row.setLong(0, type.getField("id").getLong(record))
                .setLong(1, type.getField(amountName).getLong(record));
          } catch (ReflectiveOperationException e) {
            throw new LinkageError("the payment lacks a field", e);
          }
        };
    return new HeldRecordState<>(
        backend,
        typeCreator.apply((Class<Object>) type).createSerializer(new SerializerConfigImpl()),
        new RecordDigests<>(SCHEMA, mapper, ""));
  }

  /** Takes a checkpoint, and restores it with rows of {@code fieldCount} fields. */
  private List<Row> restoreJob(int fieldCount) throws Exception {
    restoreBackend();
    state = new HeldRecordState<>(backend, createSerializer(fieldCount), ROW_DIGESTS);
    return state.restoreRecords(getClass().getClassLoader());
  }

  private void restoreBackend() throws Exception {
    var snapshot =
        backend.snapshot(
            1,
            1,
            new MemCheckpointStreamFactory(1 << 20),
            CheckpointOptions.forCheckpointWithDefaultLocation());
    snapshot.run();
    backend.dispose();
    backend = createBackend(List.of(snapshot.get().getJobManagerOwnedSnapshot()));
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
