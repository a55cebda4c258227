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
  private static final String NAME = "held-record-bytes";

  /** The state of earlier releases. Flink keeps it and its serializer, also once it is empty. */
  private static final String TYPED_NAME = "held-records";

  private final OperatorStateStore store;
  private final TypeSerializer<List<T>> serializer;
  private final RecordDigests<T> digests;

  /**
   * Union state lets each subtask select its keys after a rescale. It is registered only when
   * needed, because Flink takes no checkpoint while only some subtasks with it have finished.
   */
  private @Nullable ListState<byte[]> state;

  HeldRecordState(
      OperatorStateStore store, TypeSerializer<T> recordSerializer, RecordDigests<T> digests) {
    this.digests = digests;
    this.store = store;
    serializer = new ListSerializer<>(recordSerializer);
  }

  /** Returns the records of all subtasks of the restored checkpoint. */
  List<T> restoreRecords(ClassLoader classLoader) throws Exception {
    List<T> records = new ArrayList<>();
    Set<String> names = store.getRegisteredStateNames();
    if (names.contains(NAME)) {
      for (byte[] bytes : getState().get()) {
        records.addAll(decodeRecords(bytes, classLoader));
      }
    } else if (names.contains(TYPED_NAME)) {
      try {
        ListState<List<T>> typed =
            store.getUnionListState(new ListStateDescriptor<>(TYPED_NAME, serializer));
        typed.get().forEach(records::addAll);
        typed.clear();
      } catch (StateMigrationException e) {
        throw createTypeError("may hold", e);
      }
      // From now on the new state exists, so no restore opens the typed one again.
      getState().clear();
    }
    // A restored serializer gives a Row no field names, and the present one's copy does.
    return serializer.copy(records);
  }

  void storeRecords(List<T> records) throws Exception {
    if (!records.isEmpty()) {
      DataOutputSerializer output = new DataOutputSerializer(1024);
      int columnCount = digests.schema().getColumnCount();
      output.writeInt(columnCount);
      output.writeLong(digests.computeRowDigest(records, columnCount));
      output.writeInt(digests.computeClassDigest(records));
      TypeSerializerSnapshot.writeVersionedSnapshot(output, serializer.snapshotConfiguration());
      serializer.serialize(records, output);
      // The checkpoint's metadata grows with the number of elements, so there is one.
      getState().update(List.of(output.getCopyOfBuffer()));
    } else if (state != null) {
      state.clear();
    }
  }

  private List<T> decodeRecords(byte[] bytes, ClassLoader classLoader) throws IOException {
    DataInputDeserializer input = new DataInputDeserializer(bytes);
    int columnCount = input.readInt();
    long rowDigest = input.readLong();
    int classDigest = input.readInt();
    try {
      TypeSerializerSnapshot<List<T>> stored =
          TypeSerializerSnapshot.readVersionedSnapshot(input, classLoader);
      var compatibility = serializer.snapshotConfiguration().resolveSchemaCompatibility(stored);
      if (!compatibility.isIncompatible()) {
        List<T> records = serializer.copy(stored.restoreSerializer().deserialize(input));
        boolean isChanged =
            compatibility.isCompatibleAfterMigration()
                || digests.computeClassDigest(records) != classDigest;
        // Rows are compared only after a change, because a mapper may add the present time.
        if (!isChanged || digests.computeRowDigest(records, columnCount) == rowDigest) {
          return records;
        }
      }
    } catch (IOException | RuntimeException e) {
      throw createTypeError("holds", e);
    }
    throw createTypeError("holds", null);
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
            "the epochlog sink's restored state %s UPDATE_BEFORE records of another record type; restore it with the former type, and take a savepoint while no update is open"
                .formatted(verb),
            cause));
  }
}
