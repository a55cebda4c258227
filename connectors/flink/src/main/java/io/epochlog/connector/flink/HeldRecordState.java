package io.epochlog.connector.flink;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.api.common.typeutils.base.TypeSerializerSingleton;
import org.apache.flink.api.common.typeutils.base.array.BytePrimitiveArraySerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.util.StateMigrationException;
import org.jspecify.annotations.Nullable;

/**
 * The records that an {@link UpdatePairer} holds at a barrier. They are stored as bytes with their
 * serializer's snapshot, so a state without records does not depend on the record type.
 */
final class HeldRecordState<T> {
  /** A record and the result of {@link HeldRows#encodeValues} at its first checkpoint. */
  static final class StoredRecord<T> {
    final T record;
    final byte[] values;

    StoredRecord(T record, byte[] values) {
      this.record = record;
      this.values = values;
    }
  }

  private static final String NAME = "held-record-bytes";

  /** The state of release 0.2.0. Flink keeps it and its serializer, also once it is empty. */
  private static final String TYPED_NAME = "held-records";

  private final OperatorStateStore store;
  private final TypeSerializer<List<T>> serializer;
  private final HeldRows<T> rows;

  /**
   * The typed state has no column values, and Flink restores it into renamed or reordered fields.
   */
  private final boolean acceptsTypedRecords;

  /**
   * Union state lets each subtask select its keys after a rescale. It is registered only when
   * needed, because Flink takes no checkpoint while only some subtasks with it have finished.
   */
  private @Nullable ListState<byte[]> state;

  HeldRecordState(
      OperatorStateStore store,
      TypeSerializer<T> recordSerializer,
      HeldRows<T> rows,
      boolean isTypeUnchanged) {
    boolean isScalar =
        recordSerializer instanceof TypeSerializerSingleton && recordSerializer.isImmutableType();
    acceptsTypedRecords = isTypeUnchanged || isScalar;
    this.rows = rows;
    this.store = store;
    serializer = new ListSerializer<>(recordSerializer);
  }

  /** Returns the records of all subtasks of the restored checkpoint. */
  List<StoredRecord<T>> restoreRecords(ClassLoader classLoader) throws Exception {
    List<StoredRecord<T>> records = new ArrayList<>();
    Set<String> names = store.getRegisteredStateNames();
    if (names.contains(NAME)) {
      for (byte[] bytes : getState().get()) {
        records.addAll(decodeRecords(bytes, classLoader));
      }
    } else if (names.contains(TYPED_NAME)) {
      try {
        ListState<List<T>> typed =
            store.getUnionListState(new ListStateDescriptor<>(TYPED_NAME, serializer));
        for (List<T> element : typed.get()) {
          if (!element.isEmpty() && !acceptsTypedRecords) {
            throw new SuppressRestartsException(
                new IllegalStateException(
                    "the epochlog sink's restored state holds UPDATE_BEFORE records of release 0.2.0, which did not record their field names; restore it once with the former record type and mapper, and with withUnchangedRecordType(). A savepoint of that job allows other fields"));
          }
          for (T record : copyRecords(element)) {
            records.add(new StoredRecord<>(record, rows.encodeValues(record)));
          }
        }
        typed.clear();
      } catch (StateMigrationException e) {
        throw createTypeError("may hold", e);
      }
      // From now on the new state exists, so no restore opens the typed one again.
      getState().clear();
    }
    return records;
  }

  void storeRecords(List<StoredRecord<T>> records) throws Exception {
    if (!records.isEmpty()) {
      DataOutputSerializer output = new DataOutputSerializer(1024);
      TypeSerializerSnapshot.writeVersionedSnapshot(output, serializer.snapshotConfiguration());
      serializer.serialize(records.stream().map(stored -> stored.record).toList(), output);
      for (StoredRecord<T> stored : records) {
        BytePrimitiveArraySerializer.INSTANCE.serialize(stored.values, output);
      }
      // The checkpoint's metadata grows with the number of elements, so there is one.
      getState().update(List.of(output.getCopyOfBuffer()));
    } else if (state != null) {
      state.clear();
    }
  }

  private List<StoredRecord<T>> decodeRecords(byte[] bytes, ClassLoader classLoader) {
    DataInputDeserializer input = new DataInputDeserializer(bytes);
    try {
      TypeSerializerSnapshot<List<T>> snapshot =
          TypeSerializerSnapshot.readVersionedSnapshot(input, classLoader);
      if (!serializer
          .snapshotConfiguration()
          .resolveSchemaCompatibility(snapshot)
          .isIncompatible()) {
        List<StoredRecord<T>> records = new ArrayList<>();
        for (T record : copyRecords(snapshot.restoreSerializer().deserialize(input))) {
          records.add(
              new StoredRecord<>(record, BytePrimitiveArraySerializer.INSTANCE.deserialize(input)));
        }
        // The record still selects the subtask and the vnode.
        if (records.stream()
            .allMatch(stored -> rows.isUpdateOfSameKey(stored.record, stored.values))) {
          return records;
        }
      }
    } catch (IOException | RuntimeException e) {
      throw createTypeError("holds", e);
    }
    throw createTypeError("holds", null);
  }

  /** A restored serializer gives a Row no field names, and the present one's copy does. */
  private List<T> copyRecords(List<T> records) {
    return serializer.copy(records);
  }

  private ListState<byte[]> getState() throws Exception {
    if (state == null) {
      state =
          store.getUnionListState(
              new ListStateDescriptor<>(NAME, BytePrimitiveArraySerializer.INSTANCE));
    }
    return state;
  }

  private static SuppressRestartsException createTypeError(String verb, @Nullable Exception cause) {
    return new SuppressRestartsException(
        new IllegalStateException(
            "the epochlog sink's restored state %s UPDATE_BEFORE records of another record type or key mapping; restore it with the former type and mapper, and take a savepoint while no update is open"
                .formatted(verb),
            cause));
  }
}
