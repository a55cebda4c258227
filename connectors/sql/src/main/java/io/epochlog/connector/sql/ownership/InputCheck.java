package io.epochlog.connector.sql.ownership;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.connector.sql.registry.TableWriter;
import io.epochlog.connector.sql.registry.TableWriters;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.connector.sql.registry.WriterRows;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.JobRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Compares a sink's input and shards with those of the other writers of its table. */
final class InputCheck {
  private final TargetLocation location;
  private final SinkClaim claim;
  private final OwnershipContext context;
  private final int shardIndex;
  private final JobRecord job;
  private final boolean isTableEmpty;

  /** Creates the check for the detailed record {@code job} of the claim's job. */
  InputCheck(
      TargetLocation location,
      SinkClaim claim,
      int shardIndex,
      JobRecord job,
      boolean isTableEmpty) {
    this.shardIndex = shardIndex;
    this.location = location;
    this.claim = claim;
    this.context = claim.ownershipContext().orElseThrow();
    this.job = job;
    this.isTableEmpty = isTableEmpty;
  }

  /**
   * Returns the recorded input of a job that the catalog lacks. It counts as dropped, because an
   * engine that writes two clusters reads its input twice.
   */
  static Optional<JobRecord> readRecordedJob(Connection connection, TableWriter writer)
      throws SQLException {
    return writer.isRecorded()
        ? new WriterRows(connection, writer.progressTable().name())
            .readInput(writer.getSinkId())
            .map(input -> input.toBuilder().setDropped(true).build())
        : Optional.empty();
  }

  /**
   * Stops unless the sink may share the table with {@code writers}.
   *
   * @param start the progress after which the sink writes
   * @return the sinks of other clusters that have the same input and no row in the table. They must
   *     be fenced.
   */
  List<TableWriter> checkNewWriter(List<TableWriter> writers, List<VnodeProgress> start)
      throws SQLException, SinkException {
    List<TableWriter> displaced = new ArrayList<>();
    for (TableWriter writer : writers) {
      if (writer.hasEnded() && !mayHaveRows(writer)) {
        continue;
      }
      Optional<String> conflict =
          writer.belongsTo(claim.logId()) ? findRepeatedRows(writer, start) : findConflict(writer);
      if (conflict.isPresent()) {
        displaced.add(requireDisplaceable(writer, conflict.get()));
      }
    }
    return displaced;
  }

  static SinkException createUnrecordedRowsStop(SinkClaim claim, TableName table, String reason) {
    return OwnershipChecks.createStop(
        claim,
        "table %s %s, so this sink might write its rows again. Choose another table, unless this one lacks the job's input or is to get it again"
            .formatted(table, reason),
        SharingRules.REPLAY_OPTION);
  }

  /** Stops if the table may have a writer whose input the role may not read. */
  void requireReadableWriters(TableWriters writers, boolean isNewWriter)
      throws SQLException, SinkException {
    Optional<String> reason =
        writers.findUnreadableWriter(
            isNewWriter && !writers.getWriters().isEmpty() && !isTableEmpty);
    if (reason.isPresent()) {
      String warning =
          LaterWriterCheck.isReplaying(claim)
              ? ". This sink is replaying rows from before it left that table, so without that privilege it may overwrite the later rows of the other sink"
              : "";
      throw OwnershipChecks.createStop(claim, reason.get() + warning, SharingRules.REPLAY_OPTION);
    }
  }

  /** Is {@link #checkNewWriter} for the input that the record of {@code continued} lacks. */
  List<TableWriter> checkAddedInput(
      TableWriters writers, List<TableWriter> others, TableWriter continued)
      throws SQLException, SinkException {
    JobRecord accepted = readRecordedJob(location.connection(), continued).orElse(job);
    if (OwnershipChecks.computeDigest(accepted) == OwnershipChecks.computeDigest(job)) {
      return List.of();
    }
    requireReadableWriters(writers, /* isNewWriter= */ false);
    List<TableWriter> compared = new ArrayList<>(others);
    for (TableWriter possible : writers.listPossibleWriters()) {
      // A sink that shares the accepted input writes another table, or the operator has allowed it.
      if (findOtherWriter(possible)
          .flatMap(
              other ->
                  context
                      .rules()
                      .findReplayedInput(
                          other, accepted.getSpec(), SharingRules.listSplitIds(accepted)))
          .isEmpty()) {
        compared.add(possible);
      }
    }
    List<String> addedIds = OwnershipChecks.listAddedSplitIds(accepted, job);
    List<TableWriter> displaced = new ArrayList<>();
    for (TableWriter writer : compared) {
      if (writer.belongsTo(claim.logId()) || (writer.hasEnded() && !mayHaveRows(writer))) {
        continue;
      }
      Optional<String> input =
          findOtherWriter(writer)
              .flatMap(
                  other ->
                      context.rules().findAddedReplay(other, accepted, job.getSpec(), addedIds));
      if (input.isPresent()) {
        displaced.add(requireDisplaceable(writer, describeReplay(writer, input.get())));
      }
    }
    return displaced;
  }

  private TableWriter requireDisplaceable(TableWriter writer, String conflict)
      throws SinkException {
    if (mayHaveRows(writer)
        || writer.state() != TableWriter.State.UNKNOWN
        || !writer.progressTable().isWritable()) {
      throw OwnershipChecks.createStop(
          claim,
          conflict,
          conflict.contains(SharingRules.ROWS_MOVED_OPTION)
              ? SharingRules.ROWS_MOVED_OPTION
              : SharingRules.REPLAY_OPTION);
    }
    return writer;
  }

  private boolean mayHaveRows(TableWriter writer) {
    return writer.mayHaveCommitted() && !isTableEmpty;
  }

  private Optional<String> findConflict(TableWriter writer) throws SQLException, SinkException {
    Optional<SharingRules.OtherWriter> found = findOtherWriter(writer);
    if (found.isEmpty()) {
      return Optional.of(
          "%s has written table %s, and the record of its input is missing"
              .formatted(writer.describeSink(), location.table()));
    }
    SharingRules.OtherWriter other = found.get();
    Optional<String> input =
        context.rules().findReplayedInput(other, job.getSpec(), SharingRules.listSplitIds(job));
    if (input.isPresent() || !SharingRules.needsSameShards(context.sink())) {
      return input.map(name -> describeReplay(writer, name));
    }
    if (writer.isRecorded()
        && other.shardCount() == context.sink().getShardCount()
        && writer.record().getShardIndex() != shardIndex) {
      return Optional.of(SharingRules.describeShardOrderConflict(other, job.getSpec()));
    }
    return context
        .rules()
        .findShardConflict(
            other,
            job.getSpec(),
            SharingRules.countSplitRanges(job),
            context.sink(),
            context.adoption().getRowsMoved());
  }

  /** Two sinks of one log have the same sequences, so their progress shows any common row. */
  private Optional<String> findRepeatedRows(TableWriter writer, List<VnodeProgress> start)
      throws SQLException {
    if (writer.hasMoved() || !writer.progressTable().isReadable()) {
      return Optional.empty();
    }
    if (!writer.hasEnded()) {
      return Optional.of(
          "%s already writes table %s, which would get each row twice"
              .formatted(writer.describeSink(), location.table()));
    }
    if (!OwnershipChecks.hasComparableProgress(claim, writer.record())) {
      // The coordinator has compared their epochs.
      return Optional.empty();
    }
    Map<Integer, VnodeProgress> startByVnode =
        new HashMap<>(Maps.uniqueIndex(start, VnodeProgress::vnode));
    readProgress(claim.sinkId(), location.progressTable())
        .forEach(own -> startByVnode.put(own.vnode(), own));
    for (VnodeProgress written : readProgress(writer.getSinkId(), writer.progressTable().name())) {
      VnodeProgress own = startByVnode.get(written.vnode());
      if (own != null && !own.isMissing() && own.nextSequence() < written.nextSequence()) {
        return Optional.of(
            "this sink would replay rows into table %s: it starts at sequence %d of vnode %d, and %s has written the rows below %d"
                .formatted(
                    location.table(),
                    own.nextSequence(),
                    own.vnode(),
                    writer.describeSink(),
                    written.nextSequence()));
      }
    }
    return Optional.empty();
  }

  private List<VnodeProgress> readProgress(SinkId sinkId, TableName table) throws SQLException {
    return ProgressStore.readSinkProgress(location.connection(), table, sinkId);
  }

  /** The offsets in a record may be outdated, so its job counts as reading all of its input. */
  private Optional<SharingRules.OtherWriter> findOtherWriter(TableWriter writer)
      throws SQLException, SinkException {
    Optional<JobRecord> known = context.catalog().findJob(writer.record().getLogId());
    boolean isWriting = known.isEmpty() || !(writer.hasEnded() || writer.hasMoved());
    return (known.isPresent() ? known : readRecordedJob(location.connection(), writer))
        .map(
            other ->
                new SharingRules.OtherWriter(
                    other,
                    isWriting,
                    writer.record().getShardCount(),
                    "table " + location.table(),
                    writer.getSinkId().toString(),
                    writer.record().getShardKeyList()));
  }

  private String describeReplay(TableWriter writer, String input) {
    return OwnershipChecks.describeReplay(
        job,
        input,
        location.table().toString(),
        writer.getTable().mayEqual(location.table())
            ? writer.describeSink()
            : "%s, recorded for table %s,".formatted(writer.describeSink(), writer.getTable()));
  }
}
