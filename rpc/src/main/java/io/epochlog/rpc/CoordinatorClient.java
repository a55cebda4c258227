package io.epochlog.rpc;

import com.google.common.base.Preconditions;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.RpcError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the coordinator leader, wherever it is. Confined to its endpoint's loop, except
 * for the constructor.
 *
 * <p>A frozen or partitioned leader looks like a long poll, so timeouts cannot detect it quickly.
 * Instead, while calls are open and no leader has answered for {@link Options#probeDelay}, the
 * client probes all coordinators. Once another one answers as leader, every open call is resent to
 * it. A call is never resent on a live connection, so a slow leader gets no additional load.
 */
public final class CoordinatorClient implements CoordinatorCaller, AutoCloseable {
  /**
   * Timing of retries and probes.
   *
   * @param attemptTimeout the time after which a lost attempt or probe is repeated; see {@link
   *     Endpoint#callUntilLost}
   * @param probeDelay how long calls may go unanswered before probing starts
   * @param leaderProbeDelay replaces {@code probeDelay} until a call to the known leader fails. It
   *     exceeds the longest poll, or every idle client would probe a healthy group.
   * @param probeInterval the least time between two probes of one coordinator
   * @param probeHoldDuration how long a follower holds a probe, which it answers as soon as it is
   *     elected. If positive, probing also starts at once when a call to the known leader fails.
   */
  public record Options(
      Duration attemptTimeout,
      Duration probeDelay,
      Duration leaderProbeDelay,
      Duration probeInterval,
      Duration probeHoldDuration,
      Duration initialRetryDelay,
      Duration maxRetryDelay) {
    /** The production values. */
    public static final Options DEFAULT =
        new Options(
            Duration.ofSeconds(1),
            Duration.ofMillis(500),
            Duration.ofMillis(500),
            Duration.ofMillis(200),
            Duration.ofMillis(300),
            Duration.ofMillis(4),
            Duration.ofMillis(100));

    /** For a client that learns of a new leader through {@link #addFollower}. */
    public static final Options FOLLOWER =
        new Options(
            MAX_POLL_DURATION.plusMillis(200),
            DEFAULT.probeDelay(),
            MAX_POLL_DURATION,
            Duration.ofMillis(750),
            Duration.ZERO,
            DEFAULT.initialRetryDelay(),
            DEFAULT.maxRetryDelay());
  }

  /**
   * The longest time for which the leader of a large cluster holds a writer's or a sink task's
   * poll.
   */
  public static final Duration MAX_POLL_DURATION = Duration.ofMillis(1300);

  private static final int NONE = -1;

  /** Only a defect of the leader leaves a poll on a live connection unanswered for so long. */
  static final Duration MAX_POLL_ATTEMPT_DURATION = Duration.ofMinutes(1);

  /** How much longer than {@link Options#maxRetryDelay} a call waits once probes have started. */
  private static final int PROBING_DELAY_FACTOR = 10;

  private static final long MIN_FOLLOW_DELAY_MILLIS = 500;
  private static final long MAX_FOLLOW_DELAY_MILLIS = 1500;
  private static final long CONNECT_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private final Endpoint endpoint;
  private final EventLoop loop;
  private final List<CoordinatorAddress> coordinators;
  private final RandomGenerator random;
  private final Options options;
  private final LeaderProber prober;
  private final RelayRouter router;
  private final Set<Call> openCalls = new LinkedHashSet<>();
  private final List<CoordinatorClient> followers = new ArrayList<>();

  /** Where the next attempt goes. */
  private int targetIndex;

  /** The coordinator that last answered as leader. */
  private volatile int leaderIndex = NONE;

  /** The client that searches for the leader in place of this one. */
  private @Nullable CoordinatorClient searcher;

  private boolean followScheduled;

  /** Whether a call to the known leader has failed, and no leader has answered since. */
  private boolean lostLeader;

  private boolean awaitingLeader;
  private long awaitingSinceNanos;
  private long nextConnectNanos;
  private boolean probeScheduled;
  private boolean sentAttempt;
  private boolean closed;

  /** Creates a client with the default options. */
  public CoordinatorClient(Endpoint endpoint, ClusterConfig cluster, RandomGenerator random) {
    this(endpoint, cluster, random, Options.DEFAULT);
  }

  /** Creates a client that uses {@code random} on the endpoint's loop. */
  public CoordinatorClient(
      Endpoint endpoint, ClusterConfig cluster, RandomGenerator random, Options options) {
    Preconditions.checkArgument(
        !cluster.coordinators().isEmpty(), "cluster.coordinators must not be empty");
    this.endpoint = endpoint;
    this.loop = endpoint.getLoop();
    this.coordinators = cluster.coordinators();
    this.random = random;
    this.options = options;
    router = new RelayRouter(endpoint, coordinators, options.attemptTimeout(), random);
    this.prober =
        new LeaderProber(endpoint, coordinators, options, this::needsProbe, this::confirmLeader);
  }

  /**
   * Sends an idempotent request until the leader answers it or {@code timeout} ends. The leader may
   * receive it more than once.
   *
   * @return the response, completed on the loop and never inside this call. Fails with an {@link
   *     RpcException} that is either the leader's error or, at the timeout, {@link
   *     ErrorCode#TIMEOUT} with the last cause in its message. {@code NOT_LEADER}, {@code
   *     UNAVAILABLE} and {@code OVERLOADED} are retried.
   */
  @Override
  public CompletableFuture<Response> call(Request request, Duration timeout) {
    return startCall(new Call(() -> request, timeout, Duration.ZERO));
  }

  /**
   * Like {@link #call}, for a request that its sender would repeat after a timeout. An attempt on a
   * live connection outlasts {@code timeout}, so a late reply counts and the leader's queue holds
   * the request only once.
   */
  @Override
  public CompletableFuture<Response> poll(Request request, Duration timeout) {
    return poll(() -> request, timeout);
  }

  /** Like the other method, with a request that {@code requestSupplier} builds for each attempt. */
  public CompletableFuture<Response> poll(Supplier<Request> requestSupplier, Duration timeout) {
    return startCall(new Call(requestSupplier, timeout, MAX_POLL_ATTEMPT_DURATION));
  }

  private CompletableFuture<Response> startCall(Call call) {
    if (closed) {
      loop.execute(call::failAsClosed);
      return call.result;
    }
    openCalls.add(call);
    if (!awaitingLeader) {
      awaitingLeader = true;
      awaitingSinceNanos = loop.getNanoTime();
    }
    scheduleProbe(options.probeDelay());
    call.sendAttempt();
    return call.result;
  }

  /**
   * Tells {@code follower}, a client of the same cluster on any loop, of each new leader that this
   * client finds. Must be called before this client's first call.
   */
  public void addFollower(CoordinatorClient follower) {
    followers.add(follower);
    follower.searcher = this;
  }

  /**
   * Tells {@code other}, a client of the same cluster on any loop, of the leader, if it is known.
   */
  public void shareLeader(CoordinatorClient other) {
    int index = leaderIndex;
    if (index != NONE) {
      other.loop.execute(() -> other.followLeader(index));
    }
  }

  /** Opens the connections to all coordinators ahead of their first calls. */
  public void connectToMembers() {
    coordinators.forEach(coordinator -> endpoint.connect(coordinator.rpcAddress()));
  }

  /** Fails open and later calls with {@link ErrorCode#UNAVAILABLE}. The endpoint stays open. */
  @Override
  public void close() {
    closed = true;
    for (Call call : List.copyOf(openCalls)) {
      call.finish();
      loop.execute(call::failAsClosed);
    }
  }

  private void confirmLeader(int index) {
    boolean changed = index != leaderIndex;
    leaderIndex = index;
    lostLeader = false;
    targetIndex = index;
    awaitingLeader = !openCalls.isEmpty();
    awaitingSinceNanos = loop.getNanoTime();
    if (changed || awaitingSinceNanos - nextConnectNanos >= 0) {
      // A failover should not also wait for TLS handshakes, even to a member that has restarted.
      nextConnectNanos =
          awaitingSinceNanos + random.nextLong(CONNECT_INTERVAL_NANOS, 2 * CONNECT_INTERVAL_NANOS);
      connectToMembers();
    }
    if (changed) {
      followers.forEach(this::shareLeader);
    }
    for (Call call : openCalls) {
      if (call.attemptIndex == NONE ? changed : call.attemptIndex != index) {
        call.sendAttempt();
      }
    }
  }

  private void followLeader(int index) {
    if (!closed && index != leaderIndex) {
      confirmLeader(index);
    }
  }

  private void followSearcherLater() {
    CoordinatorClient source = searcher;
    if (source != null
        && source.leaderIndex != NONE
        && source.leaderIndex != targetIndex
        && !followScheduled) {
      followScheduled = true;
      loop.schedule(
          Duration.ofMillis(random.nextLong(MIN_FOLLOW_DELAY_MILLIS, MAX_FOLLOW_DELAY_MILLIS)),
          () -> {
            followScheduled = false;
            source.shareLeader(this);
          });
    }
  }

  private boolean isProbing() {
    return searcher == null && coordinators.size() > 1 && getNanosUntilProbing() <= 0;
  }

  /** A leader that is late with its answers to heartbeats would only get later from probes. */
  private boolean needsProbe(int index) {
    return !openCalls.isEmpty()
        && (lostLeader || isProbing())
        && (index != leaderIndex || !prober.sendsHeartbeats());
  }

  private long getNanosUntilProbing() {
    Duration delay = leaderIndex == NONE ? options.probeDelay() : options.leaderProbeDelay();
    return awaitingSinceNanos + delay.toNanos() - loop.getNanoTime();
  }

  private void scheduleProbe(Duration delay) {
    if (!probeScheduled && coordinators.size() > 1) {
      probeScheduled = true;
      loop.schedule(delay, this::probeIfLeaderIsSilent);
    }
  }

  private void probeIfLeaderIsSilent() {
    probeScheduled = false;
    if (openCalls.isEmpty()) {
      return;
    }
    if (searcher != null) {
      followSearcherLater();
      scheduleProbe(options.probeInterval());
      return;
    }
    long remainingNanos = getNanosUntilProbing();
    if (remainingNanos > 0) {
      // A failed call shortens the delay.
      scheduleProbe(Duration.ofNanos(Math.min(remainingNanos, options.probeDelay().toNanos())));
      return;
    }
    prober.startProbes();
    scheduleProbe(options.probeInterval());
  }

  private int findHint(RpcException failure) {
    for (int index = 0; index < coordinators.size(); index++) {
      if (coordinators.get(index).id().value().equals(failure.getError().getLeaderId())) {
        return index;
      }
    }
    return NONE;
  }

  private void changeTarget(int failedIndex, RpcException failure) {
    if (failedIndex == leaderIndex) {
      leaderIndex = NONE;
      lostLeader = coordinators.size() > 1 && !options.probeHoldDuration().isZero();
      prober.startProbes();
    }
    if (searcher != null) {
      followSearcherLater();
    } else if (failedIndex == targetIndex) {
      int hintIndex = findHint(failure);
      targetIndex = hintIndex != NONE ? hintIndex : (failedIndex + 1) % coordinators.size();
    }
  }

  /** One request, from its first attempt to its result. */
  private final class Call {
    private final CompletableFuture<Response> result = new CompletableFuture<>();
    private final Backoff backoff =
        new Backoff(options.initialRetryDelay(), options.maxRetryDelay(), random);
    private final Supplier<Request> requestSupplier;
    private final Duration timeout;
    private final long deadlineNanos;
    private final long minAttemptNanos;

    /** Identifies the only attempt whose outcome counts. */
    private int attemptNumber;

    /** The coordinator of the attempt in flight, or {@code NONE} between attempts. */
    private int attemptIndex = NONE;

    /** The client's first attempt is a guess, so a hint in its reply is followed without delay. */
    private boolean guessedLeader;

    private @Nullable ScheduledTask retry;

    Call(Supplier<Request> requestSupplier, Duration timeout, Duration minAttemptDuration) {
      this.minAttemptNanos = minAttemptDuration.toNanos();
      this.requestSupplier = requestSupplier;
      this.timeout = timeout;
      this.deadlineNanos = loop.getNanoTime() + timeout.toNanos();
    }

    void sendAttempt() {
      abandonAttempt();
      Request request = requestSupplier.get();
      prober.identifySender(request);
      int number = attemptNumber;
      attemptIndex = targetIndex;
      guessedLeader = !sentAttempt && searcher == null;
      sentAttempt = true;
      long timeoutNanos = Math.max(minAttemptNanos, deadlineNanos - loop.getNanoTime());
      router
          .call(
              coordinators.get(attemptIndex), request, Duration.ofNanos(Math.max(1, timeoutNanos)))
          .whenComplete(
              (reply, failure) -> {
                if (failure == null) {
                  reply.payload().release();
                  if (number == attemptNumber) {
                    confirmLeader(finish());
                    prober.answerSurvey(reply.response().getSurveyNumber());
                    result.complete(reply.response());
                  }
                } else if (number == attemptNumber) {
                  handleFailure(RpcException.convertFailure(failure));
                }
              });
    }

    private void handleFailure(RpcException failure) {
      switch (failure.getCode()) {
        case NOT_LEADER, UNAVAILABLE -> {
          changeTarget(attemptIndex, failure);
          if (guessedLeader && findHint(failure) != NONE) {
            sendAttempt();
          } else {
            retryAfterDelay(failure);
          }
        }
        // After a timeout, probes decide whether the leader has changed.
        case TIMEOUT, OVERLOADED -> retryAfterDelay(failure);
        case PERMISSION_DENIED -> {
          // This comes from the transport, so it does not show who leads.
          changeTarget(finish(), failure);
          result.completeExceptionally(failure);
        }
        default -> {
          confirmLeader(finish());
          result.completeExceptionally(failure);
        }
      }
    }

    private void retryAfterDelay(RpcException failure) {
      NodeFailure last = new NodeFailure(coordinators.get(attemptIndex), failure);
      abandonAttempt();
      Duration delay = backoff.drawDelay();
      if (leaderIndex == NONE
          && (searcher == null ? lostLeader || isProbing() : searcher.leaderIndex != targetIndex)) {
        // A probe resends this call once there is a leader. Retries by every call of a large
        // cluster would saturate the coordinators that are electing one.
        delay = options.maxRetryDelay().multipliedBy(PROBING_DELAY_FACTOR);
      }
      long remainingNanos = Math.max(0, deadlineNanos - loop.getNanoTime());
      retry =
          delay.toNanos() < remainingNanos
              ? loop.schedule(delay, this::sendAttempt)
              : loop.schedule(Duration.ofNanos(remainingNanos), () -> failAtDeadline(last));
    }

    private void failAtDeadline(NodeFailure last) {
      finish();
      // A group of one is never probed.
      String waitReason =
          coordinators.size() == 1
              ? last.failure().getError().getWaitReason()
              : prober.describeWaitReasons();
      String cause =
          waitReason.isEmpty()
              ? "last error, from %s: %s"
                  .formatted(last.coordinator().id(), last.failure().getMessage())
              : waitReason;
      String message =
          "no coordinator leader answered within %d ms at %s; %s"
              .formatted(
                  timeout.toMillis(),
                  coordinators.stream().map(CoordinatorAddress::rpcAddress).toList(),
                  cause);
      result.completeExceptionally(
          new RpcException(
              RpcError.newBuilder()
                  .setCode(ErrorCode.TIMEOUT)
                  .setMessage(message)
                  .setWaitReason(waitReason)
                  .build()));
    }

    void failAsClosed() {
      result.completeExceptionally(
          new RpcException(ErrorCode.UNAVAILABLE, "the coordinator client is closed"));
    }

    /** Ends the call, and returns the coordinator index of its last attempt. */
    int finish() {
      int index = attemptIndex;
      abandonAttempt();
      openCalls.remove(this);
      return index;
    }

    private void abandonAttempt() {
      attemptNumber++;
      attemptIndex = NONE;
      if (retry != null) {
        retry.cancel();
        retry = null;
      }
    }
  }

  private record NodeFailure(CoordinatorAddress coordinator, RpcException failure) {}
}
