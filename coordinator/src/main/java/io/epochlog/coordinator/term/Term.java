package io.epochlog.coordinator.term;

import static io.epochlog.coordinator.state.Refusals.createError;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.coordinator.consensus.ReplicatedLog;
import io.epochlog.coordinator.health.NodeHealth;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.core.id.Generation;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ClusterEvent;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Stage;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;

/** The resources that the leader's components share until leadership is lost. */
public final class Term {
  private static final int MAX_EVENT_COUNT = 100;

  /**
   * A pass over the input counts for at most this many tick intervals. The shortest deadline then
   * spans more passes than a heartbeat's cycle needs, however long each pass takes.
   */
  private static final int MAX_TICKS_PER_PASS = 2;

  /** With two, a checkpoint rarely waits for that of another job, and a burst is still batched. */
  private static final int SHARED_ENTRIES_IN_FLIGHT = 2;

  private final EventLoop loop;
  private final RandomGenerator random;
  private final ReplicatedLog log;
  private final CoordinatorOptions options;
  private final MetadataStateMachine stateMachine;
  private final Logger eventLogger;
  private final NodeHealth health = new NodeHealth(this::getActiveNanos, this::recordEvent);
  private final Queue<ClusterEvent> events = EvictingQueue.create(MAX_EVENT_COUNT);
  private final CommandQueue sharedCommands;
  private final StageTimes stageTimes;
  private long lastTickNanos;
  private long activeNanos;
  private final Multiset<String> assignmentChangesByNodeId = HashMultiset.create();
  private final Multiset<String> withheldWorkerIds = HashMultiset.create();
  private final long firstAssignmentVersion;
  private long assignmentVersion;
  private Runnable assignmentListener = () -> {};
  private BooleanSupplier verificationCheck = () -> false;
  private BooleanSupplier takeoverCheck = () -> false;
  private ActorCounts actorCounts;
  private boolean stopped;

  /** Starts the term's clock. */
  public Term(
      EventLoop loop,
      RandomGenerator random,
      ReplicatedLog log,
      CoordinatorOptions options,
      MetadataStateMachine stateMachine,
      Logger eventLogger) {
    this.loop = loop;
    this.random = random;
    this.log = log;
    this.options = options;
    this.stateMachine = stateMachine;
    this.eventLogger = eventLogger;
    stageTimes = new StageTimes(loop::getNanoTime);
    sharedCommands = new CommandQueue(this, SHARED_ENTRIES_IN_FLIGHT);
    actorCounts = ActorCounts.countActors(stateMachine.getState());
    lastTickNanos = loop.getNanoTime();
    // A random origin keeps a worker from mistaking another term's version for this one's.
    assignmentVersion = random.nextLong(1, Long.MAX_VALUE / 2);
    firstAssignmentVersion = assignmentVersion;
  }

  /** Creates the failure of a request that this term can no longer answer. */
  public static RpcException createNotLeaderError() {
    return new RpcException(ErrorCode.NOT_LEADER, "the coordinator lost its leadership");
  }

  /**
   * Refuses a caller that is not in the current generation. A caller that is ahead proves that this
   * leader is deposed, and must not be told to stop.
   */
  public static RpcException createStaleCallerError(long callerGeneration, Generation current) {
    return callerGeneration > current.value()
        ? createNotLeaderError()
        : createError(
            ErrorCode.FENCED,
            "the caller, of generation %d, is not running in the current generation %s",
            callerGeneration,
            current);
  }

  public EventLoop getLoop() {
    return loop;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public ReplicatedLog getLog() {
    return log;
  }

  /**
   * Returns the queue that batches the generations and checkpoints of all jobs. A caller must not
   * submit a command that depends on one of its own that is still in flight.
   */
  public CommandQueue getSharedCommands() {
    return sharedCommands;
  }

  public CoordinatorOptions getOptions() {
    return options;
  }

  public NodeHealth getHealth() {
    return health;
  }

  public StageTimes getStageTimes() {
    return stageTimes;
  }

  public ClusterState getState() {
    return stateMachine.getState();
  }

  /** Returns the counts at the last {@link #updateActorCounts}. */
  public ActorCounts getActorCounts() {
    return actorCounts;
  }

  public void updateActorCounts() {
    actorCounts = ActorCounts.countActors(getState());
  }

  MetadataStateMachine getStateMachine() {
    return stateMachine;
  }

  /**
   * Returns the clock of drained input, on which every verdict about silence or a deadline rests.
   * It follows real time while the leader keeps up. It advances only after the leader has read all
   * connections, and by a bounded step, so the leader's own latency counts against no node.
   */
  public long getActiveNanos() {
    return activeNanos;
  }

  /** Returns whether {@code duration} of active time has passed since {@code startActiveNanos}. */
  public boolean hasElapsed(long startActiveNanos, Duration duration) {
    return activeNanos - startActiveNanos > duration.toNanos();
  }

  /** Advances the active time. Called once for each tick, after a pass over the input. */
  public void advanceClock() {
    long nowNanos = loop.getNanoTime();
    health.getLeaderDelay().recordTick(nowNanos - lastTickNanos - options.tickInterval().toNanos());
    stageTimes.recordDuration(
        StageTimes.Owner.LEADER,
        Stage.STAGE_LOOP_DELAY,
        "",
        nowNanos - lastTickNanos - options.tickInterval().toNanos());
    activeNanos +=
        Math.min(nowNanos - lastTickNanos, MAX_TICKS_PER_PASS * options.tickInterval().toNanos());
    lastTickNanos = nowNanos;
    withheldWorkerIds.elementSet().forEach(health::recordHeartbeat);
  }

  /** Counts a worker as heard until {@code answer} completes, because it waits for this leader. */
  public void withholdHeartbeat(String workerId, CompletableFuture<?> answer) {
    withheldWorkerIds.add(workerId);
    answer.whenComplete((_, _) -> withheldWorkerIds.remove(workerId));
  }

  /** Returns a value that changes whenever the assignments of worker {@code nodeId} do. */
  public long getAssignmentVersion(String nodeId) {
    return assignmentVersion + assignmentChangesByNodeId.count(nodeId);
  }

  /** Returns a random value that identifies this term's assignments. */
  public long getFirstAssignmentVersion() {
    return firstAssignmentVersion;
  }

  /** Returns whether worker {@code nodeId} has {@code version} from another leader. */
  public boolean isVersionOfOtherTerm(String nodeId, long version) {
    return version != 0
        && (version < firstAssignmentVersion || version > getAssignmentVersion(nodeId));
  }

  /** Makes only the workers {@code nodeIds} fetch their assignments again. */
  public void invalidateAssignments(Collection<String> nodeIds) {
    assignmentChangesByNodeId.addAll(nodeIds);
    assignmentListener.run();
  }

  /** Makes workers fetch their assignments again. */
  public void invalidateAssignments() {
    assignmentVersion++;
    assignmentListener.run();
  }

  /** Sets what runs after each {@link #invalidateAssignments}. */
  public void setAssignmentListener(Runnable listener) {
    assignmentListener = listener;
  }

  /** Sets what tells whether this leader has ruled out a loss of metadata. */
  public void setVerificationCheck(BooleanSupplier check) {
    verificationCheck = check;
  }

  /** Sets what answers {@link #isTakingOver}. */
  public void setTakeoverCheck(BooleanSupplier check) {
    takeoverCheck = check;
  }

  /**
   * Returns whether work that the first checkpoint of a large cluster does not need should wait.
   */
  public boolean isTakingOver() {
    return takeoverCheck.getAsBoolean();
  }

  boolean isMetadataVerified() {
    return verificationCheck.getAsBoolean();
  }

  /** Logs {@code message} and keeps it for the status. */
  public void recordEvent(String message) {
    eventLogger.info("{}", message);
    events.add(
        ClusterEvent.newBuilder().setTimeMs(loop.getWallTimeMillis()).setMessage(message).build());
  }

  /** Returns the most recent events, oldest first. */
  public List<ClusterEvent> getEvents() {
    return List.copyOf(events);
  }

  /** Completes with the result of {@code read}, run once a majority has confirmed this leader. */
  public <T> CompletableFuture<T> readLinearizably(Supplier<T> read) {
    return log.confirmLeadership()
        .handle(
            (_, failure) -> {
              if (failure != null || stopped) {
                throw createNotLeaderError();
              }
              return read.get();
            });
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Ends the term. No command is submitted afterwards. */
  public void stop() {
    stopped = true;
  }
}
