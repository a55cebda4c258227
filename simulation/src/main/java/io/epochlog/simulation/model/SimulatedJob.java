package io.epochlog.simulation.model;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.ConnectorOption;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A job with random settings, its source, its sinks and the rows that it has saved. */
public final class SimulatedJob {
  public static final String CONNECTOR_TYPE = "simulated";
  public static final String LOG_OPTION = "log_id";
  public static final String SINK_OPTION = "sink_id";
  public static final int MAX_PARALLELISM = 8;
  public static final long UNREACHABLE_CAP_BYTES = 1L << 30;

  private final World world;
  private final Draws draws;
  private final String logId;
  private final String name;
  private final int vnodeCount;
  private final SimulatedSource source;
  private final SavedRows savedRows;
  private final Map<String, SimulatedSink> sinksById = new LinkedHashMap<>();

  private @Nullable BucketSink bucketSink;

  /** Draws a job that has not been submitted. */
  public SimulatedJob(World world, String name) {
    this(
        world,
        name,
        () -> world.getDraws().drawMagnitude(1, 24),
        () -> world.getDraws().drawInt(1, 8));
  }

  /** Draws a job of the given size. */
  public SimulatedJob(
      World world, String name, IntSupplier vnodeCountDrawer, IntSupplier splitCountDrawer) {
    this.world = world;
    this.draws = world.getDraws();
    this.name = name;
    logId = drawUuid();
    vnodeCount = vnodeCountDrawer.getAsInt();
    source = new SimulatedSource(world, splitCountDrawer.getAsInt());
    savedRows = new SavedRows(vnodeCount);
  }

  public String getLogId() {
    return logId;
  }

  public String getName() {
    return name;
  }

  public int getVnodeCount() {
    return vnodeCount;
  }

  public SimulatedSource getSource() {
    return source;
  }

  void setBucketSink(BucketSink sink) {
    bucketSink = sink;
  }

  @Nullable BucketSink findBucketSink() {
    return bucketSink;
  }

  public SavedRows getSavedRows() {
    return savedRows;
  }

  /** Returns the committed metadata of this job, which must exist. */
  public LogState getLog() {
    return Objects.requireNonNull(world.getMetadata().findLog(logId));
  }

  /** Returns the last retained order barrier before {@code epoch}, or 0. */
  public long findBarrierBefore(long epoch) {
    return getLog().getSpec().getOrderBarrierEpochsList().stream()
        .filter(barrierEpoch -> barrierEpoch < epoch)
        .reduce(0L, Math::max);
  }

  /** Returns a sink that {@link #drawSink} has created. */
  public SimulatedSink getSink(String sinkId) {
    return Objects.requireNonNull(sinksById.get(sinkId));
  }

  /** Returns every sink that was drawn, whether or not the job has it now. */
  public List<SimulatedSink> getSinks() {
    return List.copyOf(sinksById.values());
  }

  /** Returns the sinks that the committed metadata lists. */
  public List<SimulatedSink> getActiveSinks() {
    return getLog().getSinks().stream().map(sink -> getSink(sink.getId().toString())).toList();
  }

  /** Draws the job's settings and its first sinks. */
  public SubmitJobRequest drawSubmission() {
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setName(name)
            .setParallelism(draws.drawInt(1, MAX_PARALLELISM))
            .setVnodeCount(vnodeCount)
            .setCheckpointIntervalMs(
                world.chooseCheckpointIntervalMillis(draws.drawMagnitude(150, 1000)))
            .setBacklogCapBytes(drawBacklogCap())
            .setRetentionMs(draws.drawChance(0.2) ? 0 : draws.drawMagnitude(200, 10_000));
    world.findMaxBarrierWait().ifPresent(wait -> spec.setMaxBarrierWaitMs(wait.toMillis()));
    spec.getSchemaBuilder()
        .addColumns(ColumnMessage.newBuilder().setName("id").setType("int64"))
        .addColumns(ColumnMessage.newBuilder().setName("padding").setType("bytes"))
        .addColumns(ColumnMessage.newBuilder().setName("key").setType("int64"))
        .addColumns(ColumnMessage.newBuilder().setName("amount").setType("int64"))
        .addKey("key");
    spec.getSourceBuilder()
        .setConnector(createConnector())
        .setRowsPerSecond(draws.drawChance(0.1) ? draws.drawInt(100, 1000) : 0);
    SubmitJobRequest.Builder request =
        SubmitJobRequest.newBuilder()
            .setLogId(logId)
            .setJob(spec)
            .addAllSplitIds(source.discoverSplits())
            .addSinks(drawSink());
    return (draws.drawChance(0.3) ? request.addSinks(drawSink()) : request).build();
  }

  /** Draws a cap that a short outage reaches, or one that none does. */
  public long drawBacklogCap() {
    return draws.drawChance(0.3) ? draws.drawMagnitude(500, 50_000) : UNREACHABLE_CAP_BYTES;
  }

  /** Creates a sink with random settings. */
  public NewSink drawSink() {
    SimulatedSink sink = new SimulatedSink(world, this, drawUuid(), "sink" + sinksById.size());
    sinksById.put(sink.getId(), sink);
    SinkSpec.Builder spec =
        SinkSpec.newBuilder()
            .setName(sink.getName())
            .setConnector(createConnector().addOptions(createOption(SINK_OPTION, sink.getId())))
            .setShardCount(sink.getShardCount())
            .setMaxConnections(sink.getMaxConnections())
            .setCoordinated(sink.isCoordinated())
            .setCommitIntervalMs(draws.drawChance(0.2) ? draws.drawInt(100, 3000) : 0);
    if (sink.getQuery() != SimulatedQuery.NONE) {
      spec.getConnectorBuilder().setQuery(sink.getQuery().createPlan());
    }
    if (world.hasOrderBarriers()) {
      boolean isKeyed = sink.getShardCount() == 1 && !sink.isCoordinated() && world.hasKeyedSinks();
      spec.addInputRequirements(isKeyed ? "KEY_ORDER" : "EVERY_RECORD");
    }
    return NewSink.newBuilder().setSinkId(sink.getId()).setSpec(spec).build();
  }

  private ConnectorSpec.Builder createConnector() {
    return ConnectorSpec.newBuilder()
        .setType(CONNECTOR_TYPE)
        .addOptions(createOption(LOG_OPTION, logId));
  }

  private static ConnectorOption.Builder createOption(String key, String value) {
    return ConnectorOption.newBuilder().setKey(key).addValues(value);
  }

  private String drawUuid() {
    return new UUID(draws.drawLong(), draws.drawLong()).toString();
  }
}
