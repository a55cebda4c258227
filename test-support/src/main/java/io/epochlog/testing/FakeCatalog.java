package io.epochlog.testing;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.FormerTable;
import io.epochlog.rpc.proto.JobEncryption;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.TableAdoption;
import io.epochlog.rpc.proto.TargetRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The jobs and sinks of one cluster, as a claim sees them. A job's input is a list of split ids.
 */
public final class FakeCatalog implements OwnershipContext.Catalog {
  private static final String SOURCE_TYPE = "splits";
  private static final int VNODE_COUNT = 4;
  private static final SharingRules RULES =
      new SharingRules(new ConnectorRegistry(List.of(new SplitSourceFactory()), List.of()));

  private static final class SplitSourceFactory implements SourceFactory {
    @Override
    public String getType() {
      return SOURCE_TYPE;
    }

    @Override
    public Source createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
      throw new UnsupportedOperationException();
    }

    /** A sink starts after all input of its start splits. */
    @Override
    public Optional<String> findReplayedInput(
        SourceState other, ConnectorOptions options, List<String> splitIds) throws IOException {
      List<String> skippedIds = other.startSplits().stream().map(Split::id).toList();
      return SourceFactory.super.findReplayedInput(
          other, options, splitIds.stream().filter(id -> !skippedIds.contains(id)).toList());
    }

    @Override
    public Optional<String> describeBackfillOptions(SourceState other, ConnectorOptions options) {
      return Optional.of("only the start splits");
    }
  }

  private final List<FakeJob> jobs = new ArrayList<>();
  private long version;
  private boolean isRecording = true;

  /**
   * If {@code isRecording} is false, sinks leave a target without records, as release 0.3.0 did.
   */
  public void setRecording(boolean isRecording) {
    this.isRecording = isRecording;
  }

  /** Adds a job without a sink. */
  public FakeJob submitJob(Schema schema, String... splitIds) {
    FakeJob job = new FakeJob(schema, List.of(splitIds));
    jobs.add(job);
    return job;
  }

  @Override
  public List<JobRecord> listJobs() {
    return jobs.stream().map(job -> job.record.build()).toList();
  }

  @Override
  public Optional<JobRecord> findJob(String logId) {
    return listJobs().stream().filter(job -> job.getLogId().equals(logId)).findFirst();
  }

  @Override
  public List<FormerTable> listFormerTables(SinkClaim claim) {
    return jobs.stream()
        .filter(job -> !job.record.getLogId().equals(claim.logId().toString()))
        .flatMap(job -> job.formerTables.stream())
        .map(FormerTable.Builder::build)
        .toList();
  }

  /** A job with at most one present sink. */
  public final class FakeJob {
    private final JobRecord.Builder record =
        JobRecord.newBuilder().setLogId(UUID.randomUUID().toString());
    private final Schema schema;
    private final int rangeCount;
    private final List<PredecessorSink> replacedSinks = new ArrayList<>();
    private final List<FormerTable.Builder> formerTables = new ArrayList<>();
    private TableAdoption.Builder adoption = TableAdoption.newBuilder();
    private long generation;
    private boolean isReplaying;

    private FakeJob(Schema schema, List<String> splitIds) {
      this.schema = schema;
      rangeCount = splitIds.size();
      record
          .getSpecBuilder()
          .setName("job" + jobs.size())
          .setVnodeCount(VNODE_COUNT)
          .setSchema(Schemas.toMessage(schema))
          .setInitialColumnCount(schema.getColumnCount())
          .getSourceBuilder()
          .setConnector(ConnectorOptions.create(SOURCE_TYPE, Path.of("/")).toSpec());
      splitIds.forEach(this::addSplit);
    }

    /** Sets the encryption, as {@code job update} does. */
    public void setEncryption(JobEncryption encryption) {
      record.getSpecBuilder().setEncryption(encryption);
    }

    /** Makes the later columns those of {@code job add-column}. */
    public void setInitialColumnCount(int columnCount) {
      record.getSpecBuilder().setInitialColumnCount(columnCount);
    }

    /** Records that the job's writers may have given a key two vnodes. */
    public void markKeyMappingUnproven() {
      record.getSpecBuilder().setHasUnprovenKeyMapping(true);
    }

    /** Adds input, as {@code job update} does. */
    public void addSplit(String splitId) {
      VnodeRange vnodes =
          new VnodeRange(0, VNODE_COUNT).getPart(record.getSplitsCount() % rangeCount, rangeCount);
      record.addSplitsBuilder().setSplitId(splitId).setVnodes(VnodeRanges.toMessage(vnodes));
    }

    /** Records that the present sink starts after the job's present splits. */
    public void recordStartSplits() {
      getTarget().addAllStartSplits(record.getSplitsList());
    }

    /** Adds the present sink. */
    public FakeJob addSink(ConnectorOptions options) {
      adoption = TableAdoption.newBuilder();
      addTarget(UUID.randomUUID().toString(), options);
      return this;
    }

    /** Records the table of the present sink, as an accepted claim does. */
    public void recordStore(StoreIdentity store) {
      getTarget().clearTableIds().addTableIds(store.systemId() + "/" + store.tableId());
    }

    /** Gives the present sink other options. */
    public void updateSink(ConnectorOptions options) {
      endTarget();
      addTarget(getTarget().getSinkId(), options);
    }

    /** Is {@link #updateSink} to another table, after {@code rowCount} retained rows of vnode 0. */
    public void leaveTable(ConnectorOptions options, long rowCount) {
      FormerTable.Builder table =
          FormerTable.newBuilder()
              .setJobName(record.getSpec().getName())
              .setSpec(getTarget().getSpec())
              .addEndSequences(rowCount)
              .addAllEndSequences(Collections.nCopies(VNODE_COUNT - 1, 0L));
      table
          .addProgressOwnersBuilder()
          .setSinkId(getTarget().getSinkId())
          .setConnector(options.toSpec());
      formerTables.add(table);
      updateSink(options);
    }

    /** Assigns the options of the table that the sink has left last, as after a loss of rows. */
    public void startReplay() {
      updateSink(new ConnectorOptions(formerTables.getLast().getSpec().getConnector()));
      isReplaying = true;
    }

    /** Assigns the sink's present {@code options} again. */
    public void endReplay(ConnectorOptions options) {
      updateSink(options);
      isReplaying = false;
    }

    /** Pauses the sink that has left a table. */
    public void pauseSink() {
      formerTables.forEach(table -> table.setPaused(true));
    }

    /** Requests a rewind of the sink that has left a table. */
    public void requestRewind() {
      formerTables.forEach(table -> table.setLossSuspected(true));
    }

    /** Changes the {@code url} of the sink that has left a table, and so that of its replay. */
    public void changeUrl(String url) {
      updateSink(getOptions().withOption("url", url));
      for (FormerTable.Builder table : formerTables) {
        ConnectorOptions options = new ConnectorOptions(table.getSpec().getConnector());
        table.getSpecBuilder().setConnector(options.withOption("url", url).toSpec());
      }
    }

    /** Replaces the present sink. */
    public void replaceSink(ConnectorOptions options, ReplacementKind kind) {
      if (kind != ReplacementKind.INHERITED) {
        replacedSinks.replaceAll(sink -> new PredecessorSink(sink.sinkId(), sink.options(), kind));
      }
      replacedSinks.addFirst(new PredecessorSink(getSinkId(), getOptions(), kind));
      endTarget();
      addSink(options);
    }

    /** Undoes the only {@link #replaceSink}, as an accepted loss of that command does. */
    public void loseReplacement() {
      replacedSinks.clear();
      record.removeTargets(record.getTargetsCount() - 1);
      getTarget().clearLastEpoch();
    }

    /** Gives the present sink a predecessor of a job that the catalog does not have. */
    public void addPredecessor(ConnectorOptions options, ReplacementKind kind) {
      replacedSinks.add(new PredecessorSink(new SinkId(UUID.randomUUID()), options, kind));
    }

    /** Removes the present sink. */
    public void removeSink() {
      replacedSinks.clear();
      endTarget();
    }

    /** Drops the job with its present sink. */
    public void dropJob() {
      removeSink();
      record.setDropped(true);
    }

    /** Is {@code sink adopt --allow-replay}. */
    public void allowReplay() {
      adoption.setReplayPermitCount(adoption.getReplayPermitCount() + 1);
      recordExemptInput();
    }

    /** Is what {@code cluster finalize-upgrade} does to the present sink. */
    public void recordExemptInput() {
      getTarget()
          .getExemptInputBuilder()
          .setSource(record.getSpec().getSource())
          .setSplitCount(record.getSplitsCount());
    }

    /** Is {@code sink adopt --rows-moved}. */
    public void declareRowsMoved() {
      adoption.setRowsMoved(true);
    }

    /** Is {@code sink adopt --key-table}, or {@code --forget-deleted-keys} for an empty name. */
    public void chooseKeyTable(String name) {
      adoption.setKeyTableChoiceCount(adoption.getKeyTableChoiceCount() + 1).setKeyTable(name);
    }

    /** Returns the name of the latest sink's key table. */
    public String getKeyTableName() {
      return "epochlog_keys_" + getTarget().getSinkId().replace("-", "");
    }

    /** Creates an unopened reader of a new generation for all vnodes of a shard. */
    public SinkDriver createDriver(int shardIndex) {
      return createDriver(
          shardIndex,
          new VnodeRange(0, VNODE_COUNT)
              .getPart(shardIndex, getTarget().getSpec().getShardCount()));
    }

    /** Creates an unopened reader of a new generation. */
    public SinkDriver createDriver(int shardIndex, VnodeRange vnodes) {
      return new SinkDriver(
          createSink(getOptions()), getOutputSchema(getOptions()), createClaim(shardIndex, vnodes));
    }

    SinkClaim createClaim(int shardIndex, VnodeRange vnodes) {
      OwnershipContext context =
          new OwnershipContext(
              record.getSpec(),
              getTarget().getSpec(),
              record.getSplitsCount(),
              adoption.build(),
              RULES,
              FakeCatalog.this,
              isReplaying);
      return new SinkClaim(
          LogId.parse(record.getLogId()),
          getSinkId(),
          new Generation(++generation),
          shardIndex,
          vnodes,
          List.copyOf(replacedSinks),
          0,
          false,
          Optional.of(context).filter(_ -> isRecording));
    }

    private SinkId getSinkId() {
      return SinkId.parse(getTarget().getSinkId());
    }

    private ConnectorOptions getOptions() {
      return new ConnectorOptions(getTarget().getSpec().getConnector());
    }

    Sink createSink() {
      return createSink(getOptions());
    }

    private Sink createSink(ConnectorOptions options) {
      return ConnectorRegistry.load()
          .getSinkFactory(options.getType())
          .createSink(options, getOutputSchema(options));
    }

    /** The tests of grouped queries state the output schema in place of the log's. */
    private Schema getOutputSchema(ConnectorOptions options) {
      return options.toSpec().getQuery().hasGrouping()
          ? schema
          : QueryPlans.getOutputSchema(schema, options.toSpec());
    }

    private void addTarget(String sinkId, ConnectorOptions options) {
      Sink sink = createSink(options);
      record
          .addTargetsBuilder()
          .setSinkId(sinkId)
          .getSpecBuilder()
          .setName("warehouse")
          .setConnector(options.toSpec())
          .setShardCount(sink.getShardCount())
          .addAllInputRequirements(
              sink.getInputRequirements().stream().map(InputRequirement::name).toList());
    }

    private void endTarget() {
      getTarget().setLastEpoch(1).setEndVersion(++version);
    }

    private TargetRecord.Builder getTarget() {
      return record.getTargetsBuilder(record.getTargetsCount() - 1);
    }
  }
}
