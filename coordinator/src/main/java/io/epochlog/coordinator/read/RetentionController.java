package io.epochlog.coordinator.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.coordinator.proto.AdvanceRetention;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.Retention;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Advances the retention clock of one sink while it has retained rows, and replicates the sink
 * tasks' confirmations with each step.
 *
 * <p>A confirmation is <i>provisional</i> if another host of the store did not answer, because the
 * confirming server may then be a former primary. It releases no row, so the job is throttled once
 * those rows fill its disk space.
 */
final class RetentionController {
  private static final int STEPS_PER_RETENTION = 12;
  private static final Duration MIN_STEP = Duration.ofMillis(200);

  private final Term term;
  private final LogState log;
  private final SinkState sink;
  private final CommandQueue commands;
  private final Map<VnodeRange, Long> confirmedTimesMillis = new LinkedHashMap<>();
  private final Map<VnodeRange, Long> provisionalTimesMillis = new LinkedHashMap<>();

  /** The vnodes whose last check found an unreachable host. They outlast a generation. */
  private final BitSet unreachableHostVnodes = new BitSet();

  /** The vnodes whose check is known only to an earlier leader. */
  private final BitSet uncheckedVnodes = new BitSet();

  private long lastStepActiveNanos;
  private boolean commandInFlight;

  /** The time of the clock once the last submitted step is applied. */
  private long submittedTimeMillis;

  /**
   * Creates a controller.
   *
   * @param commands the queue of the sink's truncations, so that a retention snapshot holds none
   *     that was reported after the retention snapshot's time
   */
  RetentionController(Term term, LogState log, SinkState sink, CommandQueue commands) {
    this.term = term;
    this.log = log;
    this.sink = sink;
    this.commands = commands;
    lastStepActiveNanos = term.getActiveNanos();
    if (!sink.getSpec().getConsumer() && sink.getRetention().hasUnconfirmedRows()) {
      uncheckedVnodes.set(0, log.getAllVnodes().end());
    }
  }

  /** Records the last check of the sink task that has {@code vnodes}. */
  void recordReport(VnodeRange vnodes, ReportSinkTaskRequest report) {
    recordConfirmation(vnodes, report.getConfirmedTimeMs(), report.getHostUnreachable());
    if (report.getFailoverSuspected()) {
      // The sink task has checked its store, although it may have confirmed no time yet.
      recordCheck(vnodes, report.getHostUnreachable());
    }
  }

  /** Records that the store held the committed rows of {@code vnodes} at {@code timeMillis}. */
  void recordConfirmation(VnodeRange vnodes, long timeMillis, boolean isProvisional) {
    // A sink task that has not checked its store yet reports the time 0 and no unreachable host.
    if (isProvisional || timeMillis > 0) {
      recordCheck(vnodes, isProvisional);
    }
    if (isProvisional) {
      provisionalTimesMillis.merge(vnodes, timeMillis, Math::max);
    } else {
      confirmedTimesMillis.merge(vnodes, timeMillis, Math::max);
      provisionalTimesMillis.remove(vnodes);
    }
  }

  /** Returns whether the last check of some vnodes, in any generation, was provisional. */
  boolean hasUnreachableHost() {
    return !unreachableHostVnodes.isEmpty();
  }

  /** Returns whether this leader has yet to learn if a host of the store is unreachable. */
  boolean isHostCheckPending() {
    return !uncheckedVnodes.isEmpty();
  }

  private void recordCheck(VnodeRange vnodes, boolean isHostUnreachable) {
    unreachableHostVnodes.set(vnodes.start(), vnodes.end(), isHostUnreachable);
    uncheckedVnodes.clear(vnodes.start(), vnodes.end());
  }

  /** Returns the stored bytes from the log's start that a shortage of space can release. */
  long getReleasableEndBytes() {
    return Retention.exceedsDefault(log.getSpec())
        ? sink.getRetention().getReleasableEndBytes()
        : sink.getRetention().getReleasedBytes();
  }

  /** Returns whether {@code vnodes} have been confirmed since the clock's last step. */
  boolean isConfirmed(VnodeRange vnodes) {
    return Math.max(
            confirmedTimesMillis.getOrDefault(vnodes, 0L),
            provisionalTimesMillis.getOrDefault(vnodes, 0L))
        >= sink.getRetention().getTimeMillis();
  }

  /** Forgets the confirmations of a generation that has ended. */
  void clearConfirmations() {
    confirmedTimesMillis.clear();
    provisionalTimesMillis.clear();
  }

  /** Returns the time that the clock would show after a step at this moment. */
  long measureTimeMillis() {
    return Math.max(submittedTimeMillis, sink.getRetention().getTimeMillis())
        + measureElapsedMillis();
  }

  /** Takes a step if one is due. Called on each tick. */
  void advanceState() {
    if (sink.getRetention().getRetainedRowCount() == 0) {
      lastStepActiveNanos = term.getActiveNanos();
    } else if (term.hasElapsed(
        lastStepActiveNanos,
        Retention.getGuaranteedDuration(log.getSpec()).dividedBy(STEPS_PER_RETENTION))) {
      submitStep(AdvanceRetention.newBuilder());
    }
  }

  /**
   * Takes a step that releases rows beyond the guaranteed retention, up to {@code
   * targetReleasedBytes} from the log's start.
   *
   * @param onRelease runs if the step has released rows
   */
  void releaseEarly(long targetReleasedBytes, Runnable onRelease) {
    long releasedBytes = sink.getRetention().getReleasedBytes();
    if (releasedBytes < targetReleasedBytes && Retention.exceedsDefault(log.getSpec())) {
      submitStep(AdvanceRetention.newBuilder().setTargetReleasedBytes(targetReleasedBytes))
          .thenRun(
              () -> {
                if (sink.getRetention().getReleasedBytes() > releasedBytes) {
                  onRelease.run();
                }
              });
    }
  }

  private long measureElapsedMillis() {
    return Duration.ofNanos(term.getActiveNanos() - lastStepActiveNanos).toMillis();
  }

  private CompletableFuture<?> submitStep(AdvanceRetention.Builder step) {
    if (commandInFlight || !term.hasElapsed(lastStepActiveNanos, MIN_STEP)) {
      return completedFuture(null);
    }
    step.setLogId(log.getId().toString())
        .setSinkId(sink.getId().toString())
        .setReleaseEmptyEpochs(true)
        .setGeneration(sink.getReaders().getGeneration().value())
        .setElapsedMs(measureElapsedMillis());
    confirmedTimesMillis.forEach(
        (vnodes, timeMillis) ->
            step.addConfirmationsBuilder()
                .setVnodes(VnodeRanges.toMessage(vnodes))
                .setTimeMs(timeMillis));
    submittedTimeMillis = sink.getRetention().getTimeMillis() + step.getElapsedMs();
    lastStepActiveNanos = term.getActiveNanos();
    commandInFlight = true;
    return commands
        .deferCommand(Command.newBuilder().setAdvanceRetention(step))
        .whenComplete((_, _) -> commandInFlight = false);
  }
}
