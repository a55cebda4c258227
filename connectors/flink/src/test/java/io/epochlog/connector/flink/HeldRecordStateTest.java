package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import io.epochlog.connector.flink.HeldRecordState.StoredRecord;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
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
  private static final RowMapper<Row> ID_MAPPER =
      (record, row) -> row.setLong(0, record.<Long>getFieldAs(0));

  @TempDir Path directory;
  private OperatorStateBackend backend;
  private HeldRecordState<Row> state;
  private boolean isTypeUnchanged;

  @BeforeEach
  void startJob() throws Exception {
    backend = createBackend(List.of());
    state = createState(createSerializer(2), createRows(ID_MAPPER));
  }

  @AfterEach
  void closeBackend() {
    backend.dispose();
  }

  @Test
  void restoresAnotherTypeOnceNoUpdateIsOpen() throws Exception {
    storeRows(RECORDS);
    assertThat(restoreJob(2)).isEqualTo(RECORDS);
    state.storeRecords(List.of());

    assertThat(restoreJob(3)).isEmpty();
  }

  @Test
  void restoresTheFieldNamesOfRows() throws Exception {
    storeRows(RECORDS);

    assertThat(restoreJob(2).get(0).getField("f1")).isEqualTo(2L);
  }

  @Test
  void refusesRowsWhoseKeyFieldHasChangedPlaces() throws Exception {
    Row record =
        RowUtils.createRowWithNamedPositions(
            RowKind.UPDATE_BEFORE,
            new Object[] {1L, 2L},
            new LinkedHashMap<>(ImmutableMap.of("id", 0, "amount", 1)));
    createNamedState("id", "id", "amount").storeRecords(encodeRecords(List.of(record), ID_MAPPER));
    restoreBackend();

    assertThatThrownBy(
            () ->
                createNamedState("id", "amount", "id").restoreRecords(getClass().getClassLoader()))
        .hasStackTraceContaining("with the former type");
  }

  @Test
  void refusesAMapperThatReadsTheKeyFromAnotherPosition() throws Exception {
    storeRows(RECORDS);
    restoreBackend();
    state =
        createState(
            createSerializer(2),
            createRows((record, row) -> row.setLong(0, record.<Long>getFieldAs(1))));

    assertThatThrownBy(() -> state.restoreRecords(getClass().getClassLoader()))
        .hasStackTraceContaining("with the former type");
  }

  @Test
  void keepsTheValuesOfAChangedPojo() throws Exception {
    assertThat(restorePayment(Types::POJO, "id", "amount", "fee")).containsExactly(1L, 2L);
    assertThat(restorePayment(Types::POJO, "id", "total")).containsExactly(1L, 2L);
  }

  /** Kryo writes the fields in the order of their names. */
  @Test
  void refusesAKryoClassWhoseKeyFieldHasChangedPlaces() throws Exception {
    assertThat(restorePayment(Types::GENERIC, "id", "amount")).containsExactly(1L, 2L);
    assertThatThrownBy(() -> restorePayment(Types::GENERIC, "id", "income"))
        .hasStackTraceContaining("with the former type");
  }

  @Test
  void refusesAnotherTypeWithinAnUpdate() throws Exception {
    storeRows(RECORDS);

    assertThatThrownBy(() -> restoreJob(3)).hasStackTraceContaining("with the former type");
  }

  @Test
  void migratesTheTypedStateOfEarlierReleases() throws Exception {
    isTypeUnchanged = true;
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

    assertThatThrownBy(
            () -> createNamedState("f0", "f1", "f0").restoreRecords(getClass().getClassLoader()))
        .hasStackTraceContaining("withUnchangedRecordType()");
  }

  @Test
  void typedStateWithoutRecordsNeedsNoDeclaration() throws Exception {
    backend
        .getUnionListState(
            new ListStateDescriptor<>("held-records", new ListSerializer<>(createSerializer(2))))
        .add(List.of());

    assertThat(restoreJob(2)).isEmpty();
  }

  private <T> HeldRecordState<T> createState(TypeSerializer<T> serializer, HeldRows<T> rows) {
    return new HeldRecordState<>(backend, serializer, rows, isTypeUnchanged);
  }

  private void storeTypedState() throws Exception {
    backend
        .getUnionListState(
            new ListStateDescriptor<>("held-records", new ListSerializer<>(createSerializer(2))))
        .add(RECORDS);
  }

  private HeldRecordState<Row> createNamedState(String keyName, String... fieldNames) {
    TypeInformation<Row> type = Types.ROW_NAMED(fieldNames, Types.LONG, Types.LONG);
    return createState(
        type.createSerializer(new SerializerConfigImpl()),
        createRows((record, row) -> row.setLong(0, record.<Long>getFieldAs(keyName))));
  }

  private void storeRows(List<Row> records) throws Exception {
    state.storeRecords(encodeRecords(records, ID_MAPPER));
  }

  private static <T> List<StoredRecord<T>> encodeRecords(List<T> records, RowMapper<T> columns) {
    HeldRows<T> rows = createRows(columns);
    return records.stream()
        .map(record -> new StoredRecord<>(record, rows.encodeValues(record)))
        .toList();
  }

  private static <T> HeldRows<T> createRows(RowMapper<T> columns) {
    return new HeldRows<>(
        SCHEMA,
        new RowMapper<>() {
          private static final long serialVersionUID = 1L;

          @Override
          public void setColumns(T record, RowBuilder row) {
            columns.setColumns(record, row);
          }

          @Override
          public Operation getOperation(T record) {
            return Operation.UPDATE_BEFORE;
          }
        });
  }

  /** Stores a payment, restores it with {@code fieldNames}, and returns its id and amount. */
  private List<Long> restorePayment(
      Function<Class<Object>, TypeInformation<Object>> typeCreator, String... fieldNames)
      throws Exception {
    Class<?> stored = PaymentClass.compileClass(directory, "id", "amount");
    Object payment = stored.getConstructor().newInstance();
    stored.getField("id").setLong(payment, 1);
    stored.getField("amount").setLong(payment, 2);
    try (var unused = TemporaryClassLoaderContext.of(stored.getClassLoader())) {
      createPaymentState(typeCreator, stored, "amount")
          .storeRecords(encodeRecords(List.of(payment), createPaymentMapper(stored, "amount")));
    }
    restoreBackend();
    Class<?> restored = PaymentClass.compileClass(directory, fieldNames);
    try (var unused = TemporaryClassLoaderContext.of(restored.getClassLoader())) {
      List<StoredRecord<Object>> records =
          createPaymentState(typeCreator, restored, fieldNames[1])
              .restoreRecords(restored.getClassLoader());
      RowBatch rows = new RowBatch(SCHEMA);
      RowBuilder row = rows.beginRow();
      HeldRows.applyValues(Iterables.getOnlyElement(records).values, SCHEMA, row);
      row.endRow(Operation.UPDATE_BEFORE, 0);
      return List.of(rows.getColumn(0).getLong(0), rows.getColumn(1).getLong(0));
    }
  }

  @SuppressWarnings("unchecked") // The class is known only at run time.
  private HeldRecordState<Object> createPaymentState(
      Function<Class<Object>, TypeInformation<Object>> typeCreator,
      Class<?> type,
      String amountName) {
    return createState(
        typeCreator.apply((Class<Object>) type).createSerializer(new SerializerConfigImpl()),
        createRows(createPaymentMapper(type, amountName)));
  }

  private static RowMapper<Object> createPaymentMapper(Class<?> type, String amountName) {
    return (record, row) -> {
      try {
        row.setLong(0, type.getField("id").getLong(record))
            .setLong(1, type.getField(amountName).getLong(record));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("the payment lacks a field", e);
      }
    };
  }

  /** Takes a checkpoint, and restores it with rows of {@code fieldCount} fields. */
  private List<Row> restoreJob(int fieldCount) throws Exception {
    restoreBackend();
    state = createState(createSerializer(fieldCount), createRows(ID_MAPPER));
    return state.restoreRecords(getClass().getClassLoader()).stream()
        .map(stored -> stored.record)
        .toList();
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
