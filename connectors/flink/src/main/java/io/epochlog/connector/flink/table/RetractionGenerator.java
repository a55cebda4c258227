package io.epochlog.connector.flink.table;

import io.epochlog.client.embedded.LogClient;
import io.epochlog.connector.flink.LogAddress;
import io.epochlog.connector.flink.LogLease;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.runtime.state.VoidNamespaceSerializer;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.InternalTimer;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.Triggerable;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * Turns the changes of a table with a primary key into a changelog in which each update and delete
 * retracts the whole former row, and both halves of an update are adjacent. A grouped sink needs
 * that, and may be added after the rows are written. The input may omit any {@code UPDATE_BEFORE}.
 */
@SuppressWarnings("NullAway.Init") // Flink calls initializeState before any other method.
final class RetractionGenerator extends AbstractStreamOperator<RowData>
    implements OneInputStreamOperator<RowData, RowData>, Triggerable<Integer, VoidNamespace> {
  private static final long serialVersionUID = 1L;
  private static final int MAX_PENDING_RETRACTION_COUNT = 4096;

  private final LogAddress address;
  private final TableKey key;
  private final TableMapper mapper;
  private final GeneratorStart start;

  /** Whether each row is retracted, but possibly after its successor was added. */
  private final boolean hasLateRetractions;

  /** Whether a delete may be the first half of an update. */
  private final boolean hasUpdatesAsDeletes;

  /** Whether a state TTL may make the query omit the retraction of a replaced row. */
  private final boolean canStateExpire;

  /** Whether each late retraction precedes the next barrier. */
  private final boolean completesRankMoves;

  /** Whether a source's retractions arrive without an operator that drops the repeated ones. */
  private final boolean mayRepeatRetractions;

  private transient LogLease log;
  private transient TypeSerializer<RowData> serializer;
  private transient CurrentRows currentRows;
  private transient boolean retractsEarlierRows;

  /** In order of arrival. Each waits for its key's next row, but not beyond a barrier. */
  private transient Map<List<Object>, RowData> pendingRetractionsByKey;

  /** The keys with a row that was replaced, before its retraction, since the last barrier. */
  private transient Set<List<Object>> recentlyReplacedKeys;

  RetractionGenerator(
      LogAddress address,
      TableKey key,
      TableMapper mapper,
      GeneratorStart start,
      boolean hasLateRetractions,
      boolean hasUpdatesAsDeletes,
      boolean canStateExpire,
      boolean completesRankMoves,
      boolean mayRepeatRetractions) {
    this.address = address;
    this.key = key;
    this.mapper = mapper;
    this.start = start;
    this.hasLateRetractions = hasLateRetractions;
    this.hasUpdatesAsDeletes = hasUpdatesAsDeletes;
    this.canStateExpire = canStateExpire;
    this.completesRankMoves = completesRankMoves;
    this.mayRepeatRetractions = mayRepeatRetractions;
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    super.initializeState(context);
    log = new LogLease(getRuntimeContext().getJobInfo().getJobId(), address);
    LogClient client = log.getClient();
    serializer = getOperatorConfig().getTypeSerializerIn(0, getUserCodeClassloader());
    pendingRetractionsByKey = new LinkedHashMap<>();
    recentlyReplacedKeys = new HashSet<>();
    boolean hasKeyedState =
        !getContainingTask()
            .getEnvironment()
            .getTaskStateManager()
            .prioritizedOperatorState(getOperatorID())
            .getJobManagerManagedKeyedState()
            .isEmpty();
    GeneratorStart.Result result =
        start.verifyStart(
            context,
            hasKeyedState,
            () -> client.createSession("", 0).fetchHead(0).checkpoint().getEpoch() > 0);
    retractsEarlierRows = result.retractsEarlierRows();
    currentRows = new CurrentRows(context.getKeyedStateStore(), client.getSchema(), key, mapper);
    if (result.needsMigration()) {
      currentRows.migrateRows(getKeyedStateBackend(), serializer);
    }
  }

  /** The state of release 0.4.0 has this timer service, which Flink can store only once started. */
  @Override
  public void open() throws Exception {
    super.open();
    getInternalTimerService("user-timers", VoidNamespaceSerializer.INSTANCE, this);
  }

  @Override
  public void onEventTime(InternalTimer<Integer, VoidNamespace> timer) {}

  @Override
  public void onProcessingTime(InternalTimer<Integer, VoidNamespace> timer) {}

  @Override
  public void processElement(StreamRecord<RowData> element) throws IOException {
    RowData record = element.getValue();
    CurrentRows.Entry former = currentRows.removeEntry(record);
    if (record.getRowKind() == RowKind.INSERT || record.getRowKind() == RowKind.UPDATE_AFTER) {
      addRow(record, former);
      return;
    }
    // An earlier run has left at most one row of a key, which its first retraction removes.
    boolean mayHaveEarlierRow =
        retractsEarlierRows && (!mayRepeatRetractions || currentRows.addRetractedKey(record));
    if (former != null) {
      applyRetraction(record, former);
    } else if (mayHaveEarlierRow) {
      retractRow(serializer.copy(record), record.getRowKind());
    }
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    emitPendingRetractions(0);
    recentlyReplacedKeys.clear();
  }

  @Override
  public void finish() {
    emitPendingRetractions(0);
  }

  @Override
  public void close() throws Exception {
    try (LogLease unused = log) {
      super.close();
    }
  }

  private void addRow(RowData record, CurrentRows.@Nullable Entry former) throws IOException {
    List<RowData> replacedRows = new ArrayList<>();
    if (former != null && hasLateRetractions) {
      replacedRows.addAll(former.replacedRows());
      replacedRows.add(former.row());
      if (canStateExpire && completesRankMoves) {
        recentlyReplacedKeys.add(key.getValues(former.row()));
      }
    }
    // A Top-N moves a key to another rank with an UPDATE_AFTER, which a join may make an INSERT.
    boolean mayPrecedeRetraction =
        record.getRowKind() == RowKind.UPDATE_AFTER || hasUpdatesAsDeletes;
    currentRows.addEntry(new CurrentRows.Entry(record, mayPrecedeRetraction, replacedRows));
    RowData retraction =
        former != null ? former.row() : pendingRetractionsByKey.remove(key.getValues(record));
    if (retraction != null) {
      retraction.setRowKind(RowKind.UPDATE_BEFORE);
      emitRecord(retraction);
      record.setRowKind(RowKind.UPDATE_AFTER);
    }
    emitRecord(record);
  }

  private void applyRetraction(RowData record, CurrentRows.Entry entry) throws IOException {
    if (!entry.replacedRows().isEmpty()) {
      RowData values = currentRows.normalizeRow(record);
      if (isLateRetraction(values, entry)) {
        List<RowData> remainingRows = new ArrayList<>(entry.replacedRows());
        if (!remainingRows.remove(values)) {
          remainingRows.remove(remainingRows.size() - 1);
        }
        currentRows.addEntry(
            new CurrentRows.Entry(entry.row(), entry.mayPrecedeRetraction(), remainingRows));
        return;
      }
    }
    retractRow(entry.row(), record.getRowKind());
  }

  /**
   * Returns whether {@code values} retracts a replaced row of {@code entry}. Without a TTL each of
   * them is retracted, so the result does not depend on values such as {@code CURRENT_TIMESTAMP}.
   */
  private boolean isLateRetraction(RowData values, CurrentRows.Entry entry) {
    if (!canStateExpire) {
      return true;
    }
    boolean equalsReplacedRow = entry.replacedRows().contains(values);
    return equalsReplacedRow == entry.row().equals(values)
        ? entry.mayPrecedeRetraction()
            && (!completesRankMoves || recentlyReplacedKeys.contains(key.getValues(values)))
        : equalsReplacedRow;
  }

  private void retractRow(RowData row, RowKind kind) {
    row.setRowKind(kind);
    List<Object> keyValues = key.getValues(row);
    RowData earlier = pendingRetractionsByKey.remove(keyValues);
    if (earlier != null) {
      emitRecord(earlier);
    }
    if (kind == RowKind.DELETE && !hasUpdatesAsDeletes) {
      emitRecord(row);
    } else {
      pendingRetractionsByKey.put(keyValues, row);
      emitPendingRetractions(MAX_PENDING_RETRACTION_COUNT);
    }
  }

  private void emitPendingRetractions(int retainedCount) {
    Iterator<RowData> retractions = pendingRetractionsByKey.values().iterator();
    while (pendingRetractionsByKey.size() > retainedCount) {
      RowData retraction = retractions.next();
      if (hasLateRetractions) {
        // A Top-N emits all moves of one change together, so this key was displaced.
        retraction.setRowKind(RowKind.DELETE);
      }
      emitRecord(retraction);
      retractions.remove();
    }
  }

  private void emitRecord(RowData record) {
    output.collect(new StreamRecord<>(record));
  }
}
