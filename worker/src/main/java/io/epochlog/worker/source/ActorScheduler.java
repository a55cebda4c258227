package io.epochlog.worker.source;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.isolation.ConnectorThreads;
import io.epochlog.client.writer.SegmentWriter;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.worker.source.PollWatchdog.Stage;
import io.epochlog.worker.source.ScheduledActor.PollState;
import io.epochlog.worker.source.SourceActor.PollOutcome;
import io.epochlog.worker.source.SourceActor.PollResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs one writer's actors on a few threads, one <em>turn</em> at a time. A turn ends a segment, or
 * polls about one buffer of rows, or flushes. Cuts and flushes go ahead of polls and need no
 * capacity, so a barrier waits for at most the turns that are running, and not for one that {@link
 * PollWatchdog} has detached. Without work no task runs. Thread-safe; the lock is never held during
 * a turn.
 */
final class ActorScheduler {
  /** Keeps tasks finite. A thread that goes on to the next turn keeps its cache. */
  private static final int TURNS_PER_TASK = 64;

  /** Wake-ups are rounded to about this part of their delay, so that actors share them. */
  private static final int WAKE_PRECISION = 8;

  /** Turns that have waited without a break for n times this long run on 1 + n * n threads. */
  private static final long THREAD_RAMP_NANOS = 4_000_000;

  /**
   * A barrier encodes this many buffered bytes on the loop, which is faster than waking a thread. A
   * smaller segment is not flushed early, so its rows and its index share one append.
   */
  private static final long SMALL_SEGMENT_BYTES = 64 << 10;

  /** Cuts and flushes start on one more thread for each this many bytes of an epoch. */
  private static final long EPOCH_BYTES_PER_THREAD = 2 << 20;

  private static final long NO_BURST = -1;

  private final GuardedLoop loop;
  private final TaskExecutor executor;
  private final int threadCount;
  private final SegmentWriter writer;
  private final SourceOptions options;
  private final List<ScheduledActor> actors;
  private final RowAllowance allowance;
  private final PollMemory memory;
  private final PollWatchdog watchdog = new PollWatchdog();
  private final Runnable onStatusChange;
  private final long originNanos;

  /** Actors with a segment or a flush due. None of them is running. */
  private final Deque<ScheduledActor> urgentActors = new ArrayDeque<>();

  private final ReadyQueue readyActors = new ReadyQueue();
  private final NavigableSet<ScheduledActor> sleepingActors =
      new TreeSet<>(ScheduledActor.WAKE_ORDER);
  private @Nullable CreatedSource source;
  private long barrierEpoch;
  private long segmentBytes;
  private long previousSegmentBytes;
  private int taskCount;
  private int runningTurnCount;
  private int pollingTurnCount;
  private int unflushedActorCount;
  private @Nullable Runnable onFlushed;
  private final List<Runnable> drainCallbacks = new ArrayList<>();
  private int undrainedActorCount;
  private @Nullable ScheduledTask timer;
  private long timerNanos;
  private long burstStartNanos = NO_BURST;

  /** Whether credit or the row rate has delayed a poll since the last barrier. */
  private boolean throttled;

  /** The value of {@link #throttled} at the last barrier. */
  private boolean wasThrottled;

  private boolean checkScheduled;
  private boolean closed;

  /**
   * Creates a scheduler that handles barriers at once. {@code onStatusChange} runs on any thread
   * when an actor's input ends, or its errors appear or clear.
   */
  ActorScheduler(
      GuardedLoop loop,
      JobResources resources,
      String threadName,
      SegmentWriter writer,
      List<SourceActor> actors,
      SourceOptions options,
      Runnable onStatusChange) {
    this.onStatusChange = onStatusChange;
    this.loop = loop;
    this.threadCount = Math.clamp(actors.size(), 1, resources.runtime().getProcessorCount());
    // Threads start on demand. However many polls hang, threadCount threads remain for the
    // segments.
    this.executor = resources.createExecutor(threadName, threadCount + getMaxPollCount());
    this.memory =
        new PollMemory(resources.pollAccount(), writer, () -> loop.execute(this::dispatchTasks));
    this.writer = writer;
    this.options = options;
    this.actors = actors.stream().map(ScheduledActor::new).toList();
    this.allowance = new RowAllowance(options.maxPollRowCount());
    this.originNanos = loop.getNanoTime();
  }

  synchronized void startPolling(CreatedSource newSource) {
    source = newSource;
    actors.forEach(this::makeReady);
    dispatchTasks();
  }

  synchronized void limitRowRate(double rowsPerSecond) {
    allowance.setRowsPerSecond(rowsPerSecond, getElapsedNanos());
  }

  synchronized OptionalDouble measureRateDemand() {
    return allowance.measureDemand(getElapsedNanos());
  }

  synchronized boolean isThrottled() {
    return throttled || wasThrottled;
  }

  synchronized boolean hasReadyActors() {
    return !readyActors.isEmpty();
  }

  synchronized Optional<String> describeSlowPoll() {
    return watchdog.describeSlowPoll();
  }

  /**
   * Returns whether an actor was never drained in this segment, although credit and the row rate
   * allowed more.
   */
  synchronized boolean requestCuts(long epoch) {
    boolean saturated = false;
    barrierEpoch = epoch;
    previousSegmentBytes = segmentBytes;
    segmentBytes = 0;
    long inlineBytes = SMALL_SEGMENT_BYTES;
    onFlushed = null;
    drainCallbacks.clear();
    for (ScheduledActor actor : actors) {
      saturated |= actor.saturated && !throttled;
      actor.saturated = actor.hasInput();
      actor.flushDue = false;
      actor.drainDue = false;
      long bufferedBytes =
          actor.running || actor.urgent ? Long.MAX_VALUE : actor.actor.getBufferedBytes();
      if (bufferedBytes <= inlineBytes) {
        inlineBytes -= bufferedBytes;
        actor.actor.endSegments(epoch);
      } else {
        actor.segmentEndDue = true;
        queueIfUrgent(actor);
      }
    }
    wasThrottled = throttled;
    throttled = false;
    dispatchTasks();
    return saturated;
  }

  /**
   * Polls each actor until it has no input left, and then runs {@code callback}. An actor that has
   * been behind since the last barrier is not awaited.
   */
  synchronized void requestDrain(Runnable callback) {
    drainCallbacks.add(callback);
    undrainedActorCount = 0;
    for (ScheduledActor actor : actors) {
      if (actor.pollState == PollState.SLEEPING && actor.inputAnnounced) {
        sleepingActors.remove(actor);
        makeReady(actor);
      }
      actor.drainDue = actor.hasInput() && !actor.saturated && writer.hasCredit();
      undrainedActorCount += actor.drainDue ? 1 : 0;
    }
    completeDrain();
    dispatchTasks();
  }

  private void completeDrain() {
    if (undrainedActorCount == 0) {
      drainCallbacks.forEach(Runnable::run);
      drainCallbacks.clear();
    }
  }

  /** Polls the sleeping actors once more, flushes every actor, and then runs {@code callback}. */
  synchronized void requestFlushes(Runnable callback) {
    onFlushed = callback;
    unflushedActorCount = actors.size();
    for (ScheduledActor actor : actors) {
      actor.flushDue = true;
      queueIfUrgent(actor);
    }
    dispatchTasks();
  }

  /** Starts as many tasks as there are turns to run, up to the thread count. */
  synchronized void dispatchTasks() {
    if (closed) {
      return;
    }
    memory.chargeExcessFrames();
    int pollCount =
        readyActors.isEmpty() ? 0 : Math.min(readyActors.getSize(), countAllowedPolls());
    int requiredCount = Math.min(threadCount, runningTurnCount + limitNewTurns(pollCount));
    for (; taskCount < requiredCount; taskCount++) {
      executor.execute(() -> loop.runGuarded(this::runTurns));
    }
    if (pollCount == 0) {
      memory.releaseUnusedGrant();
    }
  }

  /** Stops without waiting: a running turn closes its own source reader when it returns. */
  synchronized void closeScheduler() {
    closed = true;
    memory.close();
    watchdog.listPolls().forEach(this::shrinkReservation);
    // One task, because a task for each actor would start all the spare threads.
    executor.execute(() -> actors.forEach(actor -> actor.actor.closeIdleReader()));
    executor.close();
  }

  /**
   * Returns how many of the urgent turns and {@code pollCount} waiting polls get a thread of their
   * own. A short burst is left to the thread that is running, because waking another costs more
   * than many small turns.
   */
  private int limitNewTurns(int pollCount) {
    int waitingCount = pollCount + urgentActors.size();
    if (waitingCount == 0) {
      burstStartNanos = NO_BURST;
      return 0;
    }
    long nowNanos = getElapsedNanos();
    if (burstStartNanos == NO_BURST) {
      burstStartNanos = nowNanos;
    }
    long elapsedSteps = Math.min(threadCount, (nowNanos - burstStartNanos) / THREAD_RAMP_NANOS);
    long rampCount = 1 + elapsedSteps * elapsedSteps;
    long urgentLimit =
        rampCount + Math.max(segmentBytes, previousSegmentBytes) / EPOCH_BYTES_PER_THREAD;
    int newCount =
        Math.clamp(rampCount - pollingTurnCount, 0, pollCount)
            + Math.clamp(urgentLimit - runningTurnCount, 0, urgentActors.size());
    if (newCount < waitingCount && rampCount < threadCount) {
      // The running turns may block.
      scheduleWakeUp(burstStartNanos + (elapsedSteps + 1) * THREAD_RAMP_NANOS);
    }
    return newCount;
  }

  private void runTurns() {
    for (int count = 0; count < TURNS_PER_TASK; count++) {
      Turn turn = startTurn();
      if (turn == null) {
        break;
      }
      boolean ownsTask = finishTurn(turn, runTurn(turn));
      if (loop.isClosed()) {
        turn.actor().actor.closeIdleReader();
      }
      if (!ownsTask) {
        return;
      }
    }
    finishTask();
  }

  private synchronized void finishTask() {
    taskCount--;
    dispatchTasks();
  }

  private @Nullable PollResult runTurn(Turn turn) {
    SourceActor actor = turn.actor().actor;
    actor.endSegments(turn.epoch());
    ScheduledActor scheduled = turn.actor();
    Runnable inputListener = () -> loop.runGuarded(() -> handleInput(scheduled));
    Turn.Poll poll = turn.poll();
    PollResult result =
        poll == null ? null : actor.pollSource(poll.source(), poll.maxRowCount(), inputListener);
    if (turn.flush() && !isSegmentSmall(result == null ? 0 : result.byteCount())) {
      actor.flushRows();
    }
    return result;
  }

  private synchronized boolean isSegmentSmall(long addedBytes) {
    return segmentBytes + addedBytes <= SMALL_SEGMENT_BYTES;
  }

  private synchronized @Nullable Turn startTurn() {
    if (closed) {
      return null;
    }
    ScheduledActor actor = urgentActors.poll();
    boolean poll;
    if (actor != null) {
      actor.urgent = false;
      boolean awoken = !actor.segmentEndDue && actor.pollState == PollState.SLEEPING;
      if (awoken) {
        sleepingActors.remove(actor);
        actor.pollState = PollState.DEFERRED;
      }
      poll = awoken && tryReservePoll();
    } else {
      actor = takeReadyActor();
      if (actor == null) {
        return null;
      }
      poll = true;
    }
    boolean flush = actor.flushDue;
    actor.running = true;
    actor.segmentEndDue = false;
    actor.flushDue = false;
    runningTurnCount++;
    Turn turn = new Turn(actor, barrierEpoch, poll ? startPoll(actor) : null, flush);
    if (poll) {
      watchdog.addPoll(turn);
      scheduleCheck();
    }
    dispatchTasks();
    return turn;
  }

  private boolean tryReservePoll() {
    return countAllowedPolls() > 0 && memory.tryReserve(getElapsedNanos());
  }

  private Turn.Poll startPoll(ScheduledActor actor) {
    actor.pollState = PollState.POLLING;
    actor.pollStartNanos = getElapsedNanos();
    actor.pollDetached = false;
    actor.inputAnnounced = false;
    pollingTurnCount++;
    return new Turn.Poll(requireNonNull(source), allowance.takeRows(), memory.takeReservation());
  }

  /** A ready actor that is running a segment or a flush leaves the queue until that turn ends. */
  private @Nullable ScheduledActor takeReadyActor() {
    while (!readyActors.isEmpty() && tryReservePoll()) {
      ScheduledActor actor = readyActors.removeActor();
      if (!actor.running) {
        return actor;
      }
      actor.pollState = PollState.DEFERRED;
    }
    return null;
  }

  /** Returns false if the turn was detached, so that another thread has taken over its task. */
  private synchronized boolean finishTurn(Turn turn, @Nullable PollResult result) {
    Turn.Poll poll = turn.poll();
    Stage stage = poll == null ? Stage.ATTACHED : watchdog.removePoll(turn);
    if (!closed && result != null && stage != Stage.ABANDONED) {
      finishPoll(turn, result);
    }
    if (poll != null) {
      poll.memory().close();
    }
    if (stage != Stage.ATTACHED) {
      dispatchTasks();
    } else if (!closed) {
      releaseActor(turn);
    }
    return stage == Stage.ATTACHED;
  }

  private void releaseActor(Turn turn) {
    ScheduledActor actor = turn.actor();
    actor.running = false;
    runningTurnCount--;
    if (turn.poll() != null) {
      pollingTurnCount--;
    } else if (actor.pollState == PollState.DEFERRED) {
      makeReady(actor);
    }
    queueIfUrgent(actor);
    if (turn.flush()
        && turn.epoch() == barrierEpoch
        && --unflushedActorCount == 0
        && onFlushed != null) {
      onFlushed.run();
    }
  }

  private void finishPoll(Turn turn, PollResult result) {
    allowance.returnRows(requireNonNull(turn.poll()).maxRowCount() - result.rowCount());
    memory.recordPoll(result.rowCount());
    scheduleNextPoll(turn.actor(), result);
    ScheduledActor actor = turn.actor();
    if (actor.drainDue) {
      actor.renewEarlyWake();
    }
    wakeIfInputAnnounced(actor);
    if (actor.drainDue && !actor.hasInput()) {
      actor.drainDue = false;
      undrainedActorCount--;
      completeDrain();
    }
  }

  private int getMaxPollCount() {
    return threadCount + ConnectorThreads.MAX_STUCK_CALL_COUNT;
  }

  private void scheduleCheck() {
    if (!checkScheduled && watchdog.getPollCount() > 0) {
      checkScheduled = true;
      loop.schedule(PollWatchdog.CHECK_INTERVAL, this::checkPolls);
    }
  }

  private synchronized void checkPolls() {
    checkScheduled = false;
    watchdog.checkPolls(this::detachPoll, this::tryAbandonPoll);
    scheduleCheck();
  }

  /** A poll that may hang does not keep memory which was reserved only in case of a large row. */
  private void shrinkReservation(Turn turn) {
    requireNonNull(turn.poll()).memory().setByteCount(memory.computeUsualBytes());
  }

  private void detachPoll(Turn turn) {
    turn.actor().pollDetached = true;
    turn.actor().saturated = false;
    shrinkReservation(turn);
    releaseActor(turn);
    finishTask();
  }

  private boolean tryAbandonPoll(Turn turn) {
    PollOutcome outcome = turn.actor().actor.abandonPoll();
    if (outcome != null) {
      finishPoll(turn, new PollResult(outcome));
    }
    return outcome != null;
  }

  private void scheduleNextPoll(ScheduledActor actor, PollResult result) {
    segmentBytes += result.byteCount();
    actor.recordPolledBytes(result.byteCount(), getElapsedNanos());
    readyActors.chargePoll(actor, result.byteCount());
    actor.saturated &= result.outcome() == PollOutcome.MORE_AVAILABLE;
    boolean hasErrors = !actor.actor.getErrors().isEmpty();
    if (hasErrors != actor.hadErrors || result.outcome() == PollOutcome.ENDED) {
      actor.hadErrors = hasErrors;
      onStatusChange.run();
    }
    switch (result.outcome()) {
      case MORE_AVAILABLE -> makeReady(actor);
      case TRICKLING ->
          suspendActor(actor, PollState.SLEEPING, options.minPollInterval().toNanos());
      case DRAINED, BLOCKED -> {
        if (result.outcome() == PollOutcome.BLOCKED) {
          actor.renewEarlyWake();
        }
        ScheduledActor.RateSample sample = actor.takeRateSample(getElapsedNanos());
        readyActors.recordRate(actor, sample);
        suspendActor(actor, PollState.SLEEPING, actor.computeSleepNanos(sample, options));
      }
      case FAILED -> suspendActor(actor, PollState.BACKING_OFF, options.retryDelay().toNanos());
      case ENDED -> actor.pollState = PollState.ENDED;
    }
  }

  /** Returns how many more polls may start now, and sets the timer if only the rate forbids one. */
  private int countAllowedPolls() {
    throttled |= !writer.hasCredit();
    if (!writer.hasCapacity()
        || memory.isWaiting()
        || watchdog.getPollCount() >= getMaxPollCount()) {
      return 0;
    }
    long nowNanos = getElapsedNanos();
    long delayNanos = allowance.computeDelayNanos(nowNanos);
    if (delayNanos > 0) {
      throttled = true;
      scheduleWakeUp(nowNanos + delayNanos);
      return 0;
    }
    return Math.max(0, writer.getConcurrencyLimit() - pollingTurnCount);
  }

  private void queueIfUrgent(ScheduledActor actor) {
    if ((actor.segmentEndDue || actor.flushDue) && !actor.running && !actor.urgent) {
      actor.urgent = true;
      urgentActors.add(actor);
    }
  }

  private void makeReady(ScheduledActor actor) {
    actor.pollState = PollState.READY;
    readyActors.addActor(actor);
  }

  private void suspendActor(ScheduledActor actor, PollState state, long delayNanos) {
    long stepNanos = Long.highestOneBit(Math.max(1, delayNanos / WAKE_PRECISION));
    actor.pollState = state;
    actor.wakeNanos = Math.ceilDiv(getElapsedNanos() + delayNanos, stepNanos) * stepNanos;
    sleepingActors.add(actor);
    scheduleWakeUp(actor.wakeNanos);
  }

  private synchronized void handleInput(ScheduledActor actor) {
    actor.inputAnnounced = true;
    wakeIfInputAnnounced(actor);
  }

  private void wakeIfInputAnnounced(ScheduledActor actor) {
    if (actor.tryEarlyWake()) {
      sleepingActors.remove(actor);
      makeReady(actor);
      dispatchTasks();
    }
  }

  private void scheduleWakeUp(long dueNanos) {
    if (timer != null && timerNanos <= dueNanos) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    timerNanos = dueNanos;
    timer =
        loop.schedule(
            Duration.ofNanos(Math.max(0, dueNanos - getElapsedNanos())), this::wakeActors);
  }

  private synchronized void wakeActors() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    long nowNanos = getElapsedNanos();
    while (!sleepingActors.isEmpty() && sleepingActors.getFirst().wakeNanos <= nowNanos) {
      makeReady(sleepingActors.removeFirst());
    }
    if (!sleepingActors.isEmpty()) {
      scheduleWakeUp(sleepingActors.getFirst().wakeNanos);
    }
    dispatchTasks();
  }

  private long getElapsedNanos() {
    return loop.getNanoTime() - originNanos;
  }
}
