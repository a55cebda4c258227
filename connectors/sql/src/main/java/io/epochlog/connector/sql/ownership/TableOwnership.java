package io.epochlog.connector.sql.ownership;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.client.ownership.ShardListCheck;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.PositionTable;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.registry.KnownSinks;
import io.epochlog.connector.sql.registry.PartitionRecorder;
import io.epochlog.connector.sql.registry.ProgressFence;
import io.epochlog.connector.sql.registry.TableIdentities;
import io.epochlog.connector.sql.registry.TableWriter;
import io.epochlog.connector.sql.registry.TableWriters;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.connector.sql.registry.WriterRows;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.ShardCheck;
import io.epochlog.rpc.proto.TableAdoption;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Makes a claim's sink a recorded writer of its table, before the sink stores progress there.
 *
 * <p>The checks read files and call the coordinator, so they run without a lock. One transaction
 * then locks the table's records, fences the ended writers, verifies that the checked facts still
 * hold, takes over the key table and stores the record. A {@link ForeignWriterCheck} of the other
 * shards follows.
 */
public final class TableOwnership {
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** A table or a schema was dropped or renamed between two statements. */
  private static final Set<String> MISSING_OBJECT_STATES = Set.of("42P01", "3F000");

  /** What a decision depends on, and another sink can change. */
  private record Facts(
      boolean isTableEmpty,
      boolean hasOwnProgress,
      Map<WriterRecord, Boolean> commitsByRecord,
      Set<SinkId> recordedIds,
      Set<String> unrecordedIds) {}

  private final SqlSession session;
  private final TargetLocation location;
  private final Connection connection;
  private final SqlSinkOptions options;
  private final SinkClaim claim;
  private final WriterRows rows;
  private final TableAdoption adoption;
  private final PartitionRecorder partitionRecorder;

  public TableOwnership(
      SqlSession session, TargetLocation location, SqlSinkOptions options, SinkClaim claim) {
    this.session = session;
    this.location = location;
    this.connection = location.connection();
    this.options = options;
    this.claim = claim;
    rows = new WriterRows(connection, location.progressTable());
    partitionRecorder = new PartitionRecorder(location, claim.sinkId());
    adoption =
        claim
            .ownershipContext()
            .map(OwnershipContext::adoption)
            .orElse(TableAdoption.getDefaultInstance());
  }

  /**
   * Records the sink, unless its record is current. Both tables exist.
   *
   * @param start the progress that stands in for the sink's own
   * @param wasAccepted whether the coordinator has accepted a claim of this shard before
   * @throws SinkException of kind {@code REJECTED} if the sink may not write the table
   */
  public void acquireTable(List<VnodeProgress> start, boolean wasAccepted)
      throws SQLException, SinkException {
    for (int attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
      try {
        List<WriterRows.Row> ownRows = readOwnRows();
        if ((isCurrent(ownRows) || tryAcquireTable(ownRows, start, wasAccepted))
            && tryCheckOtherShards(wasAccepted)) {
          registerShardList(wasAccepted);
          return;
        }
      } catch (SQLException e) {
        if (attempt == MAX_ATTEMPT_COUNT
            || !MISSING_OBJECT_STATES.contains(String.valueOf(e.getSQLState()))) {
          throw e;
        }
      }
      if (!connection.getAutoCommit()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
    throw location.createChangedWritersError();
  }

  private void registerShardList(boolean wasAccepted) throws SQLException, SinkException {
    if (OwnershipChecks.isRecording(claim)
        && options.mode() != WriteMode.APPEND
        && !location.hasProgress(claim)) {
      boolean isNewSink = ShardListCheck.isComparisonRequired(claim, wasAccepted);
      SqlShardRegistry registry =
          new SqlShardRegistry(session, location, options, claim, fetchKnownSinks(), isNewSink);
      new ShardListCheck(claim, options.shardCount(), registry, isNewSink).registerSink(registry);
    }
  }

  /** Runs last in each transaction with rows. */
  public void checkCommit() throws SQLException, SinkException {
    if (OwnershipChecks.isRecording(claim)) {
      partitionRecorder.recordPartitions(session.listPartitionIds());
    }
  }

  /** Returns false if another reader has recorded other input in the meantime. */
  private boolean tryCheckOtherShards(boolean wasAccepted) throws SQLException, SinkException {
    List<WriterRows.Row> checkedRows = options.shardCount() == 1 ? List.of() : readOwnRows();
    if (checkedRows.isEmpty()
        || checkedRows.getFirst().record().getPendingShardCheck() == ShardCheck.SHARD_CHECK_NONE) {
      return true;
    }
    new ForeignWriterCheck(options, claim, fetchKnownSinks())
        .checkOtherShards(location, checkedRows.getFirst().record(), wasAccepted);
    location.beginRecordTransaction();
    WriterRows.Row own = Iterables.getFirst(readOwnRows(), null);
    if (own == null
        || own.record().getInputDigest() != checkedRows.getFirst().record().getInputDigest()) {
      return false;
    }
    rows.writeRecord(own.index(), own.record().toBuilder().clearPendingShardCheck().build());
    connection.setAutoCommit(true);
    return true;
  }

  /** A shard that is down delays added input only if another cluster writes this shard too. */
  private ShardCheck selectShardCheck(TableWriters writers, JobRecord job, boolean isNewSink) {
    List<TableWriter> continued =
        writers.getWriters().stream()
            .filter(writer -> writer.isContinuedBy(claim) && !writer.hasMoved())
            .toList();
    if (!continued.isEmpty()) {
      WriterRecord record = continued.getFirst().record();
      if (!continued.getFirst().isRecorded()
          || record.getInputDigest() == OwnershipChecks.computeDigest(job)
          || record.getPendingShardCheck() == ShardCheck.SHARD_CHECK_ALL) {
        return record.getPendingShardCheck();
      }
    }
    return isNewSink
            || writers.getWriters().stream()
                .anyMatch(writer -> writer.state() == TableWriter.State.UNKNOWN)
        ? ShardCheck.SHARD_CHECK_ALL
        : ShardCheck.SHARD_CHECK_REACHABLE;
  }

  /**
   * Follows the claim of the vnodes. A takeover that has missed their new progress row has fenced
   * the record, and the lock makes every later one see that row.
   */
  public void confirmClaim() throws SQLException, SinkException {
    if (!OwnershipChecks.isRecording(claim)) {
      return;
    }
    // SQLite gives a table its id only here.
    session.identifyStore(location.table(), location.progressTable());
    // One reader of each shard keeps the recorded offsets recent.
    int firstVnode =
        new VnodeRange(0, claim.ownershipContext().get().job().getVnodeCount())
            .getPart(claim.shardIndex(), options.shardCount())
            .start();
    Optional<JobRecord> job =
        claim.vnodes().start() == firstVnode
            ? Optional.of(OwnershipChecks.fetchJob(claim))
            : Optional.empty();
    location.beginRecordTransaction();
    List<WriterRows.Row> ownRows = readOwnRows();
    if (ownRows.isEmpty() || ownRows.getFirst().isFenced()) {
      throw new SinkException(
          SinkException.Kind.RETRYABLE,
          "the sink's record in %s changed during the claim".formatted(location.progressTable()),
          null);
    }
    WriterRows.Row own = ownRows.getFirst();

    WriterRecord.Builder confirmed = own.record().toBuilder().setClaimed(true);
    List<String> tableIds = location.listTableIds(location.table());
    if (confirmed.getTableIdsCount() == 0
        || !Collections.disjoint(tableIds, confirmed.getTableIdsList())) {
      confirmed.clearTableIds().addAllTableIds(tableIds);
    }
    if (!confirmed.build().equals(own.record())) {
      rows.writeRecord(own.index(), confirmed.build());
    }
    if (job.isPresent()
        && OwnershipChecks.computeDigest(job.get()) == own.record().getInputDigest()) {
      rows.writeInput(claim.sinkId(), job.get());
    }
    connection.setAutoCommit(true);
  }

  /**
   * Returns the other logs that are recorded as writers of the table. Runs between transactions.
   */
  public List<OtherLog> listOtherLogs() throws SQLException, SinkException {
    Map<String, OtherLog> logsByTable = new TreeMap<>();
    for (TableWriter writer : new TableWriters(location, fetchKnownSinks()).getWriters()) {
      if (!writer.belongsTo(claim.logId()) && !writer.record().getLogId().isEmpty()) {
        LogId logId = LogId.parse(writer.record().getLogId());
        TableName table =
            PositionTable.createName(logId, location.table(), writer.progressTable().name());
        logsByTable.merge(
            table.toString(),
            new OtherLog(logId, writer.hasEnded() || writer.hasMoved(), table),
            (first, second) -> first.hasEnded() ? second : first);
      }
    }
    return List.copyOf(logsByTable.values());
  }

  /** Returns whether the table is recorded to have had no row when this sink got it. */
  public boolean hasStartedEmpty() throws SQLException {
    return readOwnRows().stream().limit(1).anyMatch(row -> row.record().getStartedEmpty());
  }

  private List<WriterRows.Row> readOwnRows() throws SQLException {
    return !OwnershipChecks.isRecording(claim) ? List.of() : rows.readRows(claim.sinkId());
  }

  private boolean isCurrent(List<WriterRows.Row> ownRows) throws SQLException, SinkException {
    if (!OwnershipChecks.isRecording(claim)) {
      return (claim.predecessors().isEmpty() && !options.keyOrder().keepsDeletedKeys())
          || location.hasProgress(claim);
    }
    if (ownRows.isEmpty() || allowsReplay(ownRows)) {
      return false;
    }
    if (ownRows.getFirst().isFenced()) {
      throw OwnershipChecks.createStop(
          claim,
          new TableWriters(location, fetchKnownSinks()).describeTakeover(claim),
          SharingRules.REPLAY_OPTION);
    }
    OwnershipContext context = claim.ownershipContext().get();
    WriterRecord record = ownRows.getFirst().record();
    return findKeyTableChoice(ownRows).isEmpty()
        && record.getVersionSignature().equals(options.getVersionSignature())
        && hasSameName(record)
        && (record.getTableIdsCount() == 0 || hasSameId(record))
        && record.getProgressTableIdsList().equals(location.listTableIds(location.progressTable()))
        && (record.getInputDigest()
                == OwnershipContext.computeInputDigest(context.job(), context.splitCount())
            || record.getInputDigest()
                == OwnershipChecks.computeDigest(OwnershipChecks.fetchJob(claim)));
  }

  /**
   * Returns false if another reader or sink has changed the facts in the meantime, or if the job
   * has more input than the exemption that was recorded.
   */
  private boolean tryAcquireTable(
      List<WriterRows.Row> ownRows, List<VnodeProgress> start, boolean wasAccepted)
      throws SQLException, SinkException {
    KnownSinks knownSinks = fetchKnownSinks();
    TableWriters writers = new TableWriters(location, knownSinks);
    Facts facts = readFacts(writers);
    // A sink with progress and no record is that of an earlier release, whose checks it has passed.
    boolean isExempt = allowsReplay(ownRows) || (ownRows.isEmpty() && facts.hasOwnProgress());
    Optional<JobRecord> job =
        !OwnershipChecks.isRecording(claim)
            ? Optional.empty()
            : Optional.of(
                isExempt ? OwnershipChecks.fetchExemptJob(claim) : OwnershipChecks.fetchJob(claim));
    KeyTableTakeover takeover =
        new KeyTableTakeover(location, options, claim, writers, findKeyTableChoice(ownRows));
    Set<TableWriter> fenced = new LinkedHashSet<>();
    KeyTableTakeover.Decision decision;
    boolean comparesInput = job.isPresent() && !isExempt;
    try {
      if (comparesInput) {
        fenced.addAll(
            checkWriters(
                writers,
                new InputCheck(
                    location, claim, claim.shardIndex(), job.get(), facts.isTableEmpty()),
                start,
                wasAccepted || !ownRows.isEmpty()));
      }
      if (job.isPresent()
          && !comparesInput
          && !allowsReplay(ownRows)
          && !location.hasCommittedRows(claim)) {
        new ForeignWriterCheck(options, claim, knownSinks).checkShard(location, claim.shardIndex());
      }
      decision = decideKeyTable(takeover, ownRows, facts);
      if (job.isPresent()) {
        fenced.addAll(takeover.listCompetingWriters());
      }
    } catch (SinkException stop) {
      if (ownRows.equals(readOwnRows()) && facts.hasOwnProgress() == location.hasProgress(claim)) {
        throw stop;
      }
      return false;
    }
    writers.getWriters().stream().filter(TableWriter::hasEnded).forEach(fenced::add);
    if (decision instanceof KeyTableTakeover.Adopted adopted) {
      takeover.findOwner(adopted.table()).ifPresent(fenced::add);
    }
    fenced.removeIf(writer -> writer.getSinkId().equals(claim.sinkId()));

    location.beginRecordTransaction();
    ProgressFence fence = fenceWriters(fenced);
    if (!ownRows.equals(readOwnRows())
        || !facts.equals(readFacts(new TableWriters(location, knownSinks)))
        || (decision instanceof KeyTableTakeover.Adopted adopted
            && !location.isListed(adopted.table()))) {
      return false;
    }
    takeover.applyDecision(session, decision, job);
    if (job.isPresent()) {
      if (allowsReplay(ownRows)) {
        fence.liftFence(claim.sinkId(), location.progressTable());
      }
      WriterRecord.Builder record = createRecord(job.get(), ownRows, decision);
      record.setStartedEmpty(
          facts.isTableEmpty() || (hasStartedEmpty() && isSameTable(ownRows.getFirst().record())));
      boolean isNewSink =
          ownRows.isEmpty() && !facts.hasOwnProgress() && !wasAccepted && !isReplacement();
      if (comparesInput && options.shardCount() > 1) {
        record.setPendingShardCheck(selectShardCheck(writers, job.get(), isNewSink));
      }
      record.putAllUnrecordedSequenceSums(
          selectAcceptedSequenceSums(writers, ownRows, facts, isNewSink));
      addLineage(record, writers, facts.isTableEmpty() ? fenced : Set.of());
      rows.writeInput(claim.sinkId(), job.get());
      storeRecord(record, ownRows, writers);
    }
    connection.setAutoCommit(true);
    return job.isEmpty() || comparesInput || OwnershipChecks.hasAllInput(claim, job.get());
  }

  private ProgressFence fenceWriters(Set<TableWriter> writers) throws SQLException, SinkException {
    ProgressFence fence = new ProgressFence(session, connection);
    for (TableWriter writer : writers) {
      if (writer.state() != TableWriter.State.FENCED) {
        fence.fenceSink(writer.getSinkId(), writer.progressTable());
      }
    }
    return fence;
  }

  private Map<String, Long> selectAcceptedSequenceSums(
      TableWriters writers, List<WriterRows.Row> ownRows, Facts facts, boolean isNewSink) {
    boolean hasPassedRowCheck = isNewSink && writers.getWriters().isEmpty();
    if (facts.isTableEmpty() || allowsReplay(ownRows) || hasPassedRowCheck) {
      return writers.getUnknownSequenceSums();
    }
    return ownRows.isEmpty()
        ? Map.of()
        : ownRows.getFirst().record().getUnrecordedSequenceSumsMap();
  }

  private boolean isReplacement() {
    return claim.predecessors().stream().anyMatch(former -> former.kind().isReplaced());
  }

  /** Returns the writers that must be fenced. */
  private List<TableWriter> checkWriters(
      TableWriters writers, InputCheck check, List<VnodeProgress> start, boolean wasAccepted)
      throws SQLException, SinkException {
    List<TableWriter> others = new ArrayList<>(writers.listOverlappingWriters());
    others.removeIf(writer -> writer.isContinuedBy(claim));
    Optional<TableWriter> continued =
        writers.getWriters().stream()
            .filter(writer -> writer.isContinuedBy(claim) && !writer.hasMoved())
            .findFirst();
    if (continued.isPresent()) {
      return check.checkAddedInput(writers, others, continued.get());
    }
    // A sink that continues in a copy of its table finds its own rows there.
    boolean mayFindOwnRows =
        wasAccepted
            || isReplacement()
            || others.stream().anyMatch(writer -> writer.belongsTo(claim.logId()));
    if (!mayFindOwnRows) {
      others.addAll(writers.listPossibleWriters());
    }
    List<TableWriter> displaced = check.checkNewWriter(others, start);
    Optional<String> unrecorded =
        mayFindOwnRows ? Optional.empty() : writers.findUnrecordedRows(options);
    if (unrecorded.isPresent()) {
      throw InputCheck.createUnrecordedRowsStop(claim, location.table(), unrecorded.get());
    }
    check.requireReadableWriters(writers, !mayFindOwnRows);
    if (!mayFindOwnRows && options.shardCount() == 1 && options.mode() != WriteMode.APPEND) {
      requireUnshardedTable(writers);
    }
    return displaced;
  }

  private void requireUnshardedTable(TableWriters writers) throws SQLException, SinkException {
    TableWriter previous = writers.findPreviousWriter(claim).orElse(null);
    if (previous != null && previous.record().getShardCount() > 1 && !adoption.getRowsMoved()) {
      throw OwnershipChecks.createStop(
          claim,
          "table %s is one of the %d shards of %s, so this sink would miss the keys in the others. List all shards, or move their rows into this table"
              .formatted(
                  location.table(), previous.record().getShardCount(), previous.describeSink()),
          SharingRules.ROWS_MOVED_OPTION);
    }
  }

  private KeyTableTakeover.Decision decideKeyTable(
      KeyTableTakeover takeover, List<WriterRows.Row> ownRows, Facts facts)
      throws SQLException, SinkException {
    Optional<WriterRecord> own = ownRows.stream().findFirst().map(WriterRows.Row::record);
    if (facts.hasOwnProgress()) {
      return own.isEmpty()
          ? new KeyTableTakeover.Unchanged()
          : takeover.decideForMovedSink(
              !own.get().getVersionSignature().isEmpty(), ownRows.getFirst().isFenced());
    }
    boolean isDecided =
        own.isPresent()
            && !own.get().getClaimed()
            && !ownRows.getFirst().isFenced()
            && isSameTable(own.get());
    return isDecided
        ? new KeyTableTakeover.Unchanged()
        : takeover.decideForNewSink(facts.isTableEmpty());
  }

  private WriterRecord.Builder createRecord(
      JobRecord job, List<WriterRows.Row> ownRows, KeyTableTakeover.Decision decision)
      throws SQLException {
    TableName table = location.table();
    return OwnershipChecks.describeWriter(claim)
        .setShardCount(options.shardCount())
        .setSchemaName(
            Objects.equals(table.schema(), location.progressTable().schema())
                ? ""
                : Strings.nullToEmpty(table.schema()))
        .setTableName(table.name())
        .addAllTableIds(location.listTableIds(table))
        .setProgressTableName(location.progressTable().name())
        .addAllProgressTableIds(location.listTableIds(location.progressTable()))
        .setVnodeColumnPresent(location.hasVnodeColumn())
        .setClaimed(location.hasProgress(claim))
        .setInputDigest(OwnershipChecks.computeDigest(job))
        // A reader with an outdated assignment must not make an applied statement pending again.
        .setAdoption(
            allowsReplay(ownRows) || findKeyTableChoice(ownRows).isPresent()
                ? adoption
                : getApplied(ownRows))
        .setVersionSignature(options.getVersionSignature())
        .setKeyTableCopied(
            decision instanceof KeyTableTakeover.Adopted adopted
                ? adopted.isCopied()
                : !ownRows.isEmpty() && ownRows.getFirst().record().getKeyTableCopied());
  }

  /**
   * Lists the table's other writers, so that they stay its writers once it has another name or id.
   *
   * @param obsolete the writers of which the table has no row, and will get none
   */
  private void addLineage(
      WriterRecord.Builder record, TableWriters writers, Set<TableWriter> obsolete)
      throws SQLException {
    Set<String> earlierIds = new TreeSet<>();
    Set<String> obsoleteIds = new TreeSet<>();
    long maxOrdinal = 0;
    for (TableWriter writer : writers.getWriters()) {
      (obsolete.contains(writer) ? obsoleteIds : earlierIds).add(writer.record().getSinkId());
      obsoleteIds.addAll(writer.record().getObsoleteSinkIdsList());
      maxOrdinal = Math.max(maxOrdinal, writer.record().getOrdinal());
    }
    boolean mayBeCopy = writers.getWriters().isEmpty() && location.hasRows();
    for (TableWriter writer : writers.listOtherWriters()) {
      maxOrdinal = Math.max(maxOrdinal, writer.record().getOrdinal());
      if (mayBeCopy && writer.isContinuedBy(claim)) {
        earlierIds.addAll(writer.record().getEarlierSinkIdsList());
      }
    }
    obsoleteIds.removeAll(earlierIds);
    earlierIds.remove(record.getSinkId());
    obsoleteIds.remove(record.getSinkId());
    record
        .setOrdinal(maxOrdinal + 1)
        .addAllEarlierSinkIds(earlierIds)
        .addAllObsoleteSinkIds(obsoleteIds);
  }

  /** Replaces the sink's record of this table, or adds one. */
  private void storeRecord(
      WriterRecord.Builder record, List<WriterRows.Row> ownRows, TableWriters writers)
      throws SQLException {
    int index =
        ownRows.stream().mapToInt(WriterRows.Row::index).min().orElse(WriterRows.INPUT_INDEX) - 1;
    for (WriterRows.Row row : ownRows) {
      if (isSameTable(row.record())) {
        index = row.index();
        TableIdentities identities = new TableIdentities(location);
        record.addAllPartitions(identities.listPartitions(row.record(), location.progressTable()));
        record.setMatchedByName(identities.isAmbiguous(row.record(), location.progressTable()));
        break;
      }
    }
    LaterWriterCheck.assignRank(record, ownRows, index, allowsReplay(ownRows), claim);
    // A new marker would separate the table from the records that have its lost one.
    if (!writers.hasAmbiguousMatch()) {
      location.getPublicCatalog().markTable(location.table());
    }
    record.setTableMarker(new TableIdentities(location).readMarker(location.table()));
    rows.writeRecord(index, record.build());
    location.getPublicCatalog().publishRecords(location.progressTable(), rows::readPublicRecords);
  }

  private boolean isSameTable(WriterRecord record) throws SQLException {
    return hasSameId(record)
        || new TableIdentities(location)
            .matchesWithoutId(record, location.progressTable(), location.table());
  }

  private boolean hasSameId(WriterRecord record) throws SQLException {
    return !Collections.disjoint(record.getTableIdsList(), location.listTableIds(location.table()));
  }

  private boolean hasSameName(WriterRecord record) {
    return WriterRows.getTable(record, location.progressTable()).equals(location.table());
  }

  /** Each statement of the operator applies once in each shard. */
  private boolean allowsReplay(List<WriterRows.Row> ownRows) {
    return adoption.getReplayPermitCount() > getApplied(ownRows).getReplayPermitCount();
  }

  private Optional<String> findKeyTableChoice(List<WriterRows.Row> ownRows) {
    return adoption.getKeyTableChoiceCount() > getApplied(ownRows).getKeyTableChoiceCount()
        ? Optional.of(adoption.getKeyTable())
        : Optional.empty();
  }

  private static TableAdoption getApplied(List<WriterRows.Row> ownRows) {
    return ownRows.isEmpty()
        ? TableAdoption.getDefaultInstance()
        : ownRows.getFirst().record().getAdoption();
  }

  private Facts readFacts(TableWriters writers) throws SQLException {
    return new Facts(
        location.isEmpty(),
        location.hasProgress(claim),
        writers.getWriters().stream()
            .collect(
                Collectors.toMap(
                    TableWriter::record, TableWriter::mayHaveCommitted, Boolean::logicalOr)),
        writers.listRecordedSinkIds(),
        writers.getUnknownSequenceSums().keySet());
  }

  private KnownSinks fetchKnownSinks() throws SinkException {
    return KnownSinks.fetchSinks(claim, options);
  }
}
