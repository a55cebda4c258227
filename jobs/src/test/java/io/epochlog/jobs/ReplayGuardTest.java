package io.epochlog.jobs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.client.connector.TargetHistory;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.jobfile.FakeConnectors;
import io.epochlog.jobs.jobfile.StoredJob;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayGuardTest {
  private static final int VNODE_COUNT = 12;
  private static final SinkSpec SHARDED_SINK =
      SinkSpec.newBuilder()
          .setName("latest")
          .setConnector(
              ConnectorOptions.create("table", Path.of("/"))
                  .withOption("table", "cards")
                  .withOption("url", "first", "second")
                  .toSpec())
          .setShardCount(2)
          .addInputRequirements("KEY_ORDER")
          .build();

  private static final ConnectorRegistry CONNECTORS =
      new ConnectorRegistry(
          List.of(FakeConnectors.REGISTRY.getSourceFactory("list")),
          List.of(new ShardedSinkFactory()));

  /** Each URL is one shard's table. */
  private static class ShardedSinkFactory implements SinkFactory {
    @Override
    public String getType() {
      return "table";
    }

    @Override
    public Sink createSink(ConnectorOptions options, Schema schema) {
      return FakeConnectors.REGISTRY.getSinkFactory("table").createSink(options, schema);
    }

    @Override
    public Set<String> identifyTargets(ConnectorOptions options, Schema schema) {
      return Set.copyOf(options.getList("url"));
    }

    @Override
    public List<Set<String>> identifyShardTargets(ConnectorOptions options, Schema schema) {
      return options.getList("url").stream().map(Set::of).toList();
    }
  }

  /** Its table cannot be read, as without the password. */
  private static final class UnreadableSink implements Sink {
    @Override
    public int getMaxConnections() {
      return 1;
    }

    @Override
    public Optional<String> getTableName() {
      return Optional.of("cards");
    }

    @Override
    public TargetHistory inspectTarget(List<ConnectorOptions> otherSinks) throws SinkException {
      throw new SinkException(SinkException.Kind.REJECTED, "the password is missing", null);
    }

    @Override
    public SinkConnection createConnection(SinkClaim claim) {
      throw new AssertionError("the guard must not connect to a sink");
    }
  }

  @Test
  void replacesASinkInItsUnreadableTableBesideAnotherOfTheSameName() {
    SinkFactory factory =
        new ShardedSinkFactory() {
          @Override
          public Sink createSink(ConnectorOptions options, Schema schema) {
            return new UnreadableSink();
          }
        };
    JobRecord.Builder job = JobRecord.newBuilder().setLogId("job").setSpec(createJob("job"));
    for (String url : List.of("first", "second")) {
      job.addTargetsBuilder()
          .setSinkId(UUID.randomUUID().toString())
          .setSpec(createSink(url, "loader"));
    }
    ReplayGuard guard =
        new ReplayGuard(
            new ConnectorRegistry(List.of(), List.of(factory)),
            List.of(job.build()),
            _ -> Optional.empty());
    Consumer<SinkSpec> replaceFirstSink =
        sink ->
            guard.checkSink(
                new StoredJob(job.build()), sink, Optional.of(job.getTargets(0)), false);

    replaceFirstSink.accept(createSink("first", "loader"));

    for (SinkSpec moved : List.of(createSink("third", "loader"), createSink("first", "other"))) {
      assertThatThrownBy(() -> replaceFirstSink.accept(moved))
          .hasMessageContaining("must be able to read the target");
    }
  }

  @Test
  void refusesASecondJobThatSendsKeysToOtherShards() {
    JobRecord.Builder first = JobRecord.newBuilder().setSpec(createJob("first")).setDropped(true);
    first.addTargetsBuilder().setSinkId(UUID.randomUUID().toString()).setSpec(SHARDED_SINK);
    for (int index = 0; index < 4; index++) {
      first
          .addSplitsBuilder()
          .setSplitId("old-" + index)
          .setVnodes(VnodeRanges.toMessage(new VnodeRange(0, VNODE_COUNT).getPart(index % 2, 2)));
    }
    ReplayGuard guard =
        new ReplayGuard(CONNECTORS, List.of(first.build()), _ -> Optional.of(first.build()));
    SubmitJobRequest.Builder second =
        SubmitJobRequest.newBuilder()
            .setJob(createJob("second"))
            .addSinks(NewSink.newBuilder().setSpec(SHARDED_SINK))
            .addAllSplitIds(List.of("0", "1"));
    assertThatThrownBy(() -> guard.checkSubmission(second.build()))
        .hasMessageContainingAll("other shards", "the index of its split", "--rows-moved");
    guard
        .withStatements(/* allowsReplay= */ false, /* areRowsMoved= */ true)
        .checkSubmission(second.build());

    SubmitJobRequest.Builder swapped = second.clone();
    swapped
        .getSinksBuilder(0)
        .getSpecBuilder()
        .setConnector(
            new ConnectorOptions(SHARDED_SINK.getConnector())
                .withOption("url", "second", "first")
                .toSpec());
    assertThatThrownBy(() -> guard.checkSubmission(swapped.build()))
        .hasMessageContainingAll("other shards", "that job's order");

    SubmitJobRequest.Builder otherType = second.clone();
    otherType.getJobBuilder().getSourceBuilder().getConnectorBuilder().setType("other");
    assertThatThrownBy(() -> guard.checkSubmission(otherType.build()))
        .hasMessageContainingAll("other shards", "different types");

    assertThatThrownBy(() -> guard.checkSubmission(second.addSplitIds("2").build()))
        .hasMessageContainingAll("other shards", "3 splits", "2 splits at its submission");

    JobRecord.Builder running =
        JobRecord.newBuilder().setLogId("running").setSpec(createJob("running"));
    running
        .addSplitsBuilder()
        .setSplitId("0")
        .setVnodes(VnodeRanges.toMessage(new VnodeRange(0, VNODE_COUNT)));
    assertThatThrownBy(
            () ->
                guard.checkSink(
                    new StoredJob(running.build()), SHARDED_SINK, Optional.empty(), false))
        .hasMessageContainingAll("other shards", "1 splits");
  }

  @ParameterizedTest
  @ValueSource(ints = {VNODE_COUNT, 2 * VNODE_COUNT})
  void shardsATableOnlyIfAnEarlierJobHasGivenItsKeysTheSameVnodes(int earlierVnodeCount) {
    SinkSpec unsharded =
        SHARDED_SINK.toBuilder()
            .setShardCount(1)
            .setConnector(
                new ConnectorOptions(SHARDED_SINK.getConnector())
                    .withOption("url", "first")
                    .toSpec())
            .build();
    JobRecord.Builder first =
        JobRecord.newBuilder()
            .setSpec(createJob("first").toBuilder().setVnodeCount(earlierVnodeCount))
            .setDropped(true);
    first.addTargetsBuilder().setSinkId(UUID.randomUUID().toString()).setSpec(unsharded);
    JobRecord.Builder second =
        JobRecord.newBuilder().setLogId("second").setSpec(createJob("second"));
    second.addTargetsBuilder().setSinkId(UUID.randomUUID().toString()).setSpec(unsharded);
    ReplayGuard guard =
        new ReplayGuard(CONNECTORS, List.of(first.build(), second.build()), _ -> Optional.empty())
            .withStatements(/* allowsReplay= */ false, /* areRowsMoved= */ true);

    Runnable check =
        () ->
            guard.checkSink(
                new StoredJob(second.build()),
                SHARDED_SINK,
                Optional.of(second.getTargets(0)),
                false);

    if (earlierVnodeCount == VNODE_COUNT) {
      check.run();
    } else {
      assertThatThrownBy(check::run).hasMessageContaining("another _vnode");
    }
  }

  @Test
  void refusesToShareShardsWithAJobWhoseAddedSplitsRotateVnodes() {
    JobRecord.Builder first = JobRecord.newBuilder().setSpec(createJob("first")).setDropped(true);
    first.addTargetsBuilder().setSinkId(UUID.randomUUID().toString()).setSpec(SHARDED_SINK);
    for (String id : List.of("a", "b")) {
      first
          .addSplitsBuilder()
          .setSplitId(id)
          .setVnodes(VnodeRanges.toMessage(new VnodeRange(0, VNODE_COUNT)));
    }
    ReplayGuard guard =
        new ReplayGuard(CONNECTORS, List.of(first.build()), _ -> Optional.of(first.build()));
    SubmitJobRequest second =
        SubmitJobRequest.newBuilder()
            .setJob(createJob("second"))
            .addSinks(NewSink.newBuilder().setSpec(SHARDED_SINK))
            .addSplitIds("c")
            .build();
    guard.checkSubmission(second);

    first.getSpecBuilder().setVnodeOffsetEpoch(0);

    assertThatThrownBy(() -> guard.checkSubmission(second))
        .hasMessageContainingAll("other shards", "another vnode in each split");
  }

  @Test
  void shardsNoRowsFromBeforeABarrierThatHasMovedKeys() {
    JobSpec.Builder job =
        createJob("job").toBuilder().addOrderBarrierEpochs(3).setHistoryEndEpoch(3);
    checkStoredVnodes(job, SHARDED_SINK);

    for (JobSpec.Builder moved :
        List.of(
            job.clone().addOrderBarrierEpochs(7),
            job.clone().setReleasedBarrierEpoch(7),
            job.clone().setVnodeOffsetEpoch(7))) {
      assertThatThrownBy(() -> checkStoredVnodes(moved, SHARDED_SINK))
          .hasMessageContainingAll("keys in two shards", "after epoch 7");
      checkStoredVnodes(
          moved,
          SHARDED_SINK.toBuilder()
              .setConnector(
                  new ConnectorOptions(SHARDED_SINK.getConnector())
                      .withOption("table", "empty")
                      .toSpec())
              .build());
    }
  }

  @Test
  void shardsNoRowsOfAFormerKeyMapping() {
    JobRecord job =
        JobRecord.newBuilder()
            .setSpec(createJob("job").toBuilder().clearSource())
            .setLastEpochWithOtherVnodes(2)
            .build();

    assertThatThrownBy(
            () ->
                new ShardLayout(CONNECTORS, new StoredJob(job), SHARDED_SINK).checkStoredVnodes(""))
        .hasMessageContaining("after epoch 2");
  }

  private static void checkStoredVnodes(JobSpec.Builder job, SinkSpec sink) {
    new ShardLayout(CONNECTORS, new StoredJob(JobRecord.newBuilder().setSpec(job).build()), sink)
        .checkStoredVnodes(/* replacedName= */ "");
  }

  @Test
  void demandsAChoiceOfDeletedKeysEvenIfAReplayIsAllowed() {
    ConnectorOptions options =
        new ConnectorOptions(SHARDED_SINK.getConnector()).withOption("version_column", "version");
    SinkSpec sink = SHARDED_SINK.toBuilder().setConnector(options.toSpec()).build();
    JobRecord.Builder first = JobRecord.newBuilder().setSpec(createJob("first")).setDropped(true);
    first.addTargetsBuilder().setSinkId(UUID.randomUUID().toString()).setSpec(sink).setLastEpoch(1);
    ReplayGuard guard =
        new ReplayGuard(CONNECTORS, List.of(first.build()), _ -> Optional.of(first.build()))
            .withStatements(/* allowsReplay= */ true, /* areRowsMoved= */ false);
    StoredJob second =
        new StoredJob(
            JobRecord.newBuilder().setLogId("second").setSpec(createJob("second")).build());
    SubmitJobRequest submission =
        SubmitJobRequest.newBuilder()
            .setJob(second.getSpec())
            .addSinks(NewSink.newBuilder().setSpec(sink))
            .build();

    assertThatThrownBy(() -> guard.checkSubmission(submission))
        .hasMessageContaining("deleted_keys: keep");
    assertThatThrownBy(() -> guard.checkSink(second, sink, Optional.empty(), false))
        .hasMessageContaining("deleted_keys: keep");
    SinkSpec keeping =
        sink.toBuilder().setConnector(options.withOption("deleted_keys", "keep").toSpec()).build();
    guard.checkSink(second, keeping, Optional.empty(), false);
  }

  @Test
  void comparesTheLayoutOfAnEmptyTableUnlessItsDeletedKeysAreForgotten() {
    ConnectorOptions options =
        new ConnectorOptions(SHARDED_SINK.getConnector())
            .withOption("table", "empty")
            .withOption("version_column", "version");
    SinkSpec sink = SHARDED_SINK.toBuilder().setConnector(options.toSpec()).build();
    JobRecord.Builder first =
        JobRecord.newBuilder().setSpec(createJob("first")).setDropped(true).setDrained(true);
    first.addTargetsBuilder().setSinkId(UUID.randomUUID().toString()).setSpec(sink).setLastEpoch(1);
    first.addSplitsBuilder().setVnodes(VnodeRanges.toMessage(new VnodeRange(0, VNODE_COUNT)));
    ReplayGuard guard =
        new ReplayGuard(CONNECTORS, List.of(first.build()), _ -> Optional.of(first.build()));
    SubmitJobRequest.Builder second =
        SubmitJobRequest.newBuilder()
            .setJob(createJob("second"))
            .addSinks(NewSink.newBuilder().setSpec(sink))
            .addAllSplitIds(List.of("0", "1"));

    assertThatThrownBy(() -> guard.checkSubmission(second.build()))
        .hasMessageContainingAll("other shards", "deleted_keys: forget");
    second
        .getSinksBuilder(0)
        .getSpecBuilder()
        .setConnector(options.withOption("deleted_keys", "forget").toSpec());
    guard.checkSubmission(second.build());
  }

  private static SinkSpec createSink(String url, String user) {
    ConnectorOptions options =
        new ConnectorOptions(SHARDED_SINK.getConnector())
            .withOption("url", url)
            .withOption("user", user);
    return SinkSpec.newBuilder()
        .setName(url)
        .setConnector(options.toSpec())
        .setShardCount(1)
        .build();
  }

  private static JobSpec createJob(String name) {
    JobSpec.Builder job = JobSpec.newBuilder().setName(name).setVnodeCount(VNODE_COUNT);
    job.getSchemaBuilder().addColumns(ColumnMessage.newBuilder().setName("id").setType("int64"));
    job.getSourceBuilder().setConnector(ConnectorOptions.create("list", Path.of("/")).toSpec());
    return job.build();
  }
}
