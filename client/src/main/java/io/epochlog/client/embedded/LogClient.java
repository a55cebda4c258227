package io.epochlog.client.embedded;

import com.google.protobuf.ByteString;
import io.epochlog.client.encryption.LogKeys;
import io.epochlog.core.block.BlockKey;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.BlockingCalls;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.CheckpointId;
import io.epochlog.rpc.proto.CheckpointLocation;
import io.epochlog.rpc.proto.DescribeLogRequest;
import io.epochlog.rpc.proto.DescribeLogResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.KeyMapping;
import io.epochlog.rpc.proto.OpenWriterRequest;
import io.epochlog.rpc.proto.OpenWriterResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a job with source type {@code external}. Thread-safe.
 *
 * <pre>{@code
 * Checkpoint last = log.getInitialCheckpoint();   // or the stored one
 * log.restoreCheckpoint(last);
 * try (LogWriter writer = log.openWriter()) {
 *   writer.writeRow(Operation.INSERT, row -> row.setLong(0, 42));
 *   last = log.createCheckpoint(last, List.of(writer.stageCut()));
 *   storeAtomically(last.toBytes(), ownState);    // the rows are now saved
 *   log.commitCheckpoint(last);                   // the sinks now get them
 * }
 * }</pre>
 *
 * <p>Each call follows the coordinator leader and retries until the timeout. It throws {@link
 * RpcException} if the leader refuses it or none answers, and can then be repeated.
 */
public final class LogClient implements AutoCloseable {
  /** Long enough for a restart of the coordinators. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  private static final KeyMapping HASHED_VNODES =
      KeyMapping.newBuilder().setFunctions(ByteString.copyFrom(new byte[] {1})).build();

  private final NodeRuntime runtime;
  private final ClusterConfig cluster;
  private final Duration timeout;
  private final Endpoint endpoint;
  private final CoordinatorClient coordinator;
  private final DescribeLogResponse log;
  private final Schema schema;
  private final SinkRequirements sinkRequirements;
  private final CheckpointSession checkpoints;

  /** The chain that starts at {@link #fetchLastCheckpoint}. */
  private final long newChainId;

  private final String storeId;

  /**
   * Without a store id, only a stored checkpoint shows that a client is the same application. So no
   * other client may replace its candidate for epoch 1.
   */
  private final String firstLocationName;

  private volatile boolean hasCreatedFirstEpoch;
  private volatile List<VnodeRange> restoredRanges = List.of();
  private volatile @Nullable Checkpoint verifiedCheckpoint;

  private LogClient(
      NodeRuntime runtime,
      ClusterConfig cluster,
      String jobName,
      Duration timeout,
      String storeId) {
    this.storeId = storeId;
    this.runtime = runtime;
    this.cluster = cluster;
    this.timeout = timeout;
    endpoint = runtime.createEndpoint("epochlog-" + jobName);
    coordinator = new CoordinatorClient(endpoint, cluster, runtime.createRandom());
    // A redirect to the leader then waits for no second handshake.
    endpoint.getLoop().execute(coordinator::connectToMembers);
    Request describeLog =
        Request.newBuilder()
            .setDescribeLog(DescribeLogRequest.newBuilder().setJobName(jobName))
            .build();
    log = sendRequest(describeLog.toBuilder()).getDescribeLog();
    FeatureLevel level = FeatureLevel.fromNumber(log.getFeatureLevel());
    if (!level.canRunJobs()) {
      throw new RpcException(ErrorCode.FAILED_PRECONDITION, level.describeHeldJobs());
    }
    schema = Schemas.fromMessage(log.getJob().getSchema());
    sinkRequirements =
        new SinkRequirements(log, () -> sendRequest(describeLog.toBuilder()).getDescribeLog());
    endpoint
        .getLoop()
        .execute(
            () ->
                sinkRequirements.scheduleRefresh(
                    endpoint.getLoop(), () -> coordinator.call(describeLog, timeout)));
    newChainId = runtime.createRandom().nextLong();
    firstLocationName =
        storeId.isEmpty()
            ? "a store without a store id (client %016x)".formatted(newChainId)
            : storeId;
    checkpoints =
        createSession(WriterOptions.DEFAULT.owner(), 0)
            .withCheckedLocations(Stream.of(storeId, firstLocationName).distinct().toList());
  }

  /**
   * Connects with the cluster's {@code writer.yaml} and {@link #DEFAULT_TIMEOUT}.
   *
   * @param storeId names where the application stores its checkpoints, such as a file's URI, and is
   *     the same after each restart. A client with another id cannot replace a checkpoint that this
   *     one has created and not committed.
   */
  public static LogClient connect(Path configFile, String jobName, String storeId) {
    return connect(ClusterConfig.readFile(configFile), jobName, DEFAULT_TIMEOUT, storeId);
  }

  /**
   * Connects without a store id. If the application ends between the creation and the storing of
   * its first checkpoint, its restart is refused like a second application.
   */
  public static LogClient connect(Path configFile, String jobName) {
    return connect(configFile, jobName, "");
  }

  /** Like {@link #connect(Path, String)}, with a timeout for each call to the coordinator. */
  public static LogClient connect(ClusterConfig cluster, String jobName, Duration timeout) {
    return connect(cluster, jobName, timeout, "");
  }

  /**
   * Like {@link #connect(Path, String, String)}, with a timeout for each call to the coordinator.
   */
  public static LogClient connect(
      ClusterConfig cluster, String jobName, Duration timeout, String storeId) {
    NodeRuntime runtime = new NettyRuntime(cluster);
    try {
      return new LogClient(runtime, cluster, jobName, timeout, storeId);
    } catch (RuntimeException failure) {
      runtime.close();
      throw failure;
    }
  }

  /** Returns the schema that the job had when this client connected. */
  public Schema getSchema() {
    return schema;
  }

  /** Returns what the job's sinks need of the rows that this client writes. */
  public SinkRequirements getSinkRequirements() {
    return sinkRequirements;
  }

  /** Returns all vnodes of the log, which {@link VnodeRange#getPart} divides among writers. */
  public VnodeRange getVnodes() {
    return new VnodeRange(0, log.getJob().getVnodeCount());
  }

  /** Returns the library's function from a key to its vnode, for one thread at a time. */
  public VnodeMapper createVnodeMapper() {
    return new VnodeMapper(schema, getVnodes());
  }

  /** Returns the checkpoint of the empty log, for an application that has stored none. */
  public Checkpoint getInitialCheckpoint() {
    return new Checkpoint(log.getLogId(), CheckpointId.getDefaultInstance());
  }

  /**
   * Returns the last committed checkpoint, for an application that has given up its state. Rows
   * that it writes a second time reach the sinks twice. An order barrier follows it, so keys may
   * get other vnodes.
   */
  public Checkpoint fetchLastCheckpoint() {
    return checkpoints.fetchHead(newChainId).checkpoint();
  }

  /**
   * Gives up a checkpoint that another application, or a run whose state is lost, has created and
   * not committed. Its rows never reach the sinks.
   *
   * @param start the checkpoint from which this application continues
   */
  public void discardPendingCheckpoint(Checkpoint start) {
    checkpoints.discardPendingCheckpoint(start);
  }

  /**
   * Returns the checkpoint calls for a stream processor's connector.
   *
   * @param owner as in the {@link WriterOptions} of the run
   * @param runId names one submission of the processor's job
   */
  public CheckpointSession createSession(String owner, long runId) {
    return new CheckpointSession(this::sendRequest, log, owner, runId);
  }

  /** Opens the only writer of the log. */
  public LogWriter openWriter() {
    return openWriter(getVnodes());
  }

  /**
   * Opens one of several writers. Earlier writers of these vnodes end when this one's segment is
   * committed.
   */
  public LogWriter openWriter(VnodeRange vnodes) {
    return openWriter(vnodes, WriterOptions.DEFAULT);
  }

  /** Like {@link #openWriter(VnodeRange)}, for a stream processor's connector. */
  public LogWriter openWriter(VnodeRange vnodes, WriterOptions options) {
    BlockKey key =
        log.getJob().hasEncryption() ? LogKeys.loadKey(sinkRequirements.fetchJob()) : null;
    WorkerIdentity identity =
        WorkerIdentity.newBuilder()
            .setNodeId("external")
            .setIncarnation(runtime.createRandom().nextLong())
            .build();
    OpenWriterRequest.Builder request =
        OpenWriterRequest.newBuilder()
            .setLogId(log.getLogId())
            .setWorker(identity)
            .setOwner(options.owner())
            .setPreparesCheckpoints(true)
            .setEncryptsBlocks(key != null)
            .setVnodes(VnodeRanges.toMessage(vnodes));
    // The writer's thread starts and connects while its attempt is replicated.
    Future<Response> opening = startRequest(Request.newBuilder().setOpenWriter(request));
    Endpoint writerEndpoint = runtime.createEndpoint("epochlog-writer-" + vnodes.start());
    try {
      CoordinatorClient writerCoordinator =
          new CoordinatorClient(writerEndpoint, cluster, runtime.createRandom());
      endpoint.getLoop().execute(() -> coordinator.shareLeader(writerCoordinator));
      OpenWriterResponse opened = BlockingCalls.waitForResponse(opening, timeout).getOpenWriter();
      return new LogWriter(
          writerEndpoint,
          writerCoordinator,
          runtime.createRandom(),
          request.build(),
          opened,
          schema,
          options,
          new SegmentCheck(
              vnodes,
              getVnodes(),
              !restoredRanges.isEmpty() && !restoredRanges.contains(vnodes),
              sinkRequirements),
          key);
    } catch (RuntimeException failure) {
      writerEndpoint.close();
      throw failure;
    }
  }

  /**
   * Creates the checkpoint that follows {@code previous}, and keeps other applications from
   * discarding it.
   *
   * @param cuts the latest segment of each writer, in any order
   * @throws IllegalArgumentException unless each vnode belongs to exactly one segment
   */
  public Checkpoint createCheckpoint(Checkpoint previous, Collection<StagedCut> cuts) {
    boolean hasHashedVnodes = cuts.stream().allMatch(cut -> cut.message.getHasHashedVnodes());
    Checkpoint next =
        checkpoints.createNext(
            previous,
            cuts,
            hasHashedVnodes ? HASHED_VNODES : KeyMapping.getDefaultInstance(),
            /* endsRun= */ false);
    if (!next.toMessage().getMayMoveKeys()
        && !next.listWriterRanges().equals(previous.listWriterRanges())) {
      // A key that is hashed within its writer's range has another vnode now, also if its first
      // row comes in a later checkpoint.
      next =
          new Checkpoint(
              next.toMessage().toBuilder().setMayMoveKeys(true).setHasOnlyNewRanges(true).build());
    }
    List<CheckpointLocation> locations = new ArrayList<>();
    if (next.getEpoch() == 1) {
      hasCreatedFirstEpoch = true;
    }
    // A later checkpoint's locations replace this one, which counts until its epoch is committed.
    if (hasCreatedFirstEpoch) {
      locations.add(CheckpointLocation.newBuilder().setEpoch(1).setName(firstLocationName).build());
    }
    if (next.getEpoch() > 1) {
      locations.add(
          CheckpointLocation.newBuilder().setEpoch(next.getEpoch()).setName(storeId).build());
    }
    checkpoints.prepareCheckpoint(next, locations);
    return next;
  }

  /**
   * Gives the rows of a checkpoint to the sinks. Call it only once the application has stored the
   * checkpoint, and in the order of the epochs. It does nothing for one that is already committed.
   */
  public void commitCheckpoint(Checkpoint checkpoint) {
    try {
      checkpoints.commitCheckpoint(checkpoint, /* isStored= */ false);
    } catch (RpcException failure) {
      Checkpoint successor = verifiedCheckpoint;
      if (failure.getCode() != ErrorCode.FENCED
          || successor == null
          || successor.getEpoch() <= checkpoint.getEpoch()) {
        throw failure;
      }
      // The store has a successor of this checkpoint, so it has rejected the replacing one.
      checkpoints.verifyCheckpoint(successor);
      checkpoints.commitCheckpoint(checkpoint, /* isStored= */ true);
      // That commit has ended all candidates.
      checkpoints.verifyCheckpoint(successor);
    }
  }

  /**
   * Throws if the log has passed {@code checkpoint}, has committed another in its stead, or awaits
   * the commit of another application.
   */
  public void verifyCheckpoint(Checkpoint checkpoint) {
    checkpoints.verifyCheckpoint(checkpoint);
    restoredRanges = checkpoint.listWriterRanges();
    verifiedCheckpoint = checkpoint;
  }

  /**
   * Verifies the application's last stored checkpoint, and commits it if a crash prevented that.
   */
  public void restoreCheckpoint(Checkpoint checkpoint) {
    verifyCheckpoint(checkpoint);
    commitCheckpoint(checkpoint);
  }

  /** Releases the threads and connections. Close the writers first. */
  @Override
  public void close() {
    runtime.close();
  }

  private Response sendRequest(Request.Builder request) {
    return BlockingCalls.waitForResponse(startRequest(request), timeout);
  }

  private Future<Response> startRequest(Request.Builder request) {
    return BlockingCalls.startCall(endpoint.getLoop(), coordinator, request.build(), timeout);
  }
}
