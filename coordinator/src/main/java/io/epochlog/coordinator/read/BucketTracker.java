package io.epochlog.coordinator.read;

import io.epochlog.coordinator.plan.PlannedSinkTask;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.Refusals;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.BucketDirective;
import io.epochlog.rpc.proto.BucketReport;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ShuffleProducer;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the sink tasks of one generation of a sink with {@code shard_by: group_key}. It tells
 * them each other's addresses, and truncates all vnodes together, at an epoch that every bucket
 * holds.
 *
 * <p>The end of an epoch has a point for each vnode of the log, so only a few sink tasks report it,
 * and the one that is furthest behind. The others report only the epoch's number.
 */
final class BucketTracker {
  /** Each sink task sends requests to all others. A shard gets one in any case. */
  private static final int MAX_SINK_TASK_COUNT = 80;

  private static final int REPORTING_SINK_TASK_COUNT = 4;
  private static final int MAX_CANDIDATE_COUNT = 16;

  private final LogState log;
  private final SinkState sink;
  private final TruncationQueue truncations;
  private final long generation;
  private final Map<Integer, Integer> indexesByFirstVnode = new HashMap<>();
  private final List<ShuffleProducer.Builder> producers;
  private final long[] committedEpochs;

  /** The reported ends of epochs that some bucket lacks, or that wait for a command in flight. */
  private final NavigableMap<Long, TruncationPoints> candidatesByEpoch = new TreeMap<>();

  private List<ShuffleProducer> completeProducers = List.of();
  private int addressCount;

  /** That of the command in flight, or 0. */
  private long submittedEpoch;

  private String error = "";

  /** {@code sessions} are those of the current plan, in vnode order. */
  BucketTracker(
      LogState log, SinkState sink, TruncationQueue truncations, List<SinkTaskSession> sessions) {
    this.log = log;
    this.sink = sink;
    this.truncations = truncations;
    generation = sink.getReaders().getGeneration().value();
    producers = sessions.stream().map(session -> describeProducer(session.getSinkTask())).toList();
    committedEpochs = new long[sessions.size()];
    sessions.forEach(
        session -> indexesByFirstVnode.put(session.getRange().start(), indexesByFirstVnode.size()));
  }

  /** Returns {@code spec} with the connection limit that a plan is to use. */
  static SinkSpec limitSinkTasks(SinkSpec spec) {
    int maxCount = Math.max(1, MAX_SINK_TASK_COUNT / spec.getShardCount());
    return GroupSharding.isEnabled(spec) && spec.getMaxConnections() > maxCount
        ? spec.toBuilder().setMaxConnections(maxCount).build()
        : spec;
  }

  /** Returns the last epoch that every sink task has reported for all its buckets, or 0. */
  private long getCommittedEpoch() {
    return Arrays.stream(committedEpochs).min().orElse(0);
  }

  /** Shows a truncation that contradicts the log. */
  void describeBuckets(SinkStatus.Builder status) {
    if (!error.isEmpty()) {
      status.setState("stopped").setLastError(error);
    }
  }

  /**
   * Returns the last epoch that the sink tasks of {@code buckets} have reported for all of them.
   */
  long getCommittedEpoch(VnodeRange buckets) {
    return IntStream.range(0, producers.size())
        .filter(index -> buckets.contains(producers.get(index).getVnodes().getStart()))
        .mapToLong(index -> committedEpochs[index])
        .min()
        .orElse(0);
  }

  /** Takes the latest report of a running sink task. */
  void recordReport(SinkTaskId id, BucketReport report) {
    int index = getIndex(id);
    if (producers.get(index).getAddress().isEmpty() && !report.getAddress().isEmpty()) {
      producers.get(index).setAddress(report.getAddress());
      if (++addressCount == producers.size()) {
        completeProducers = producers.stream().map(ShuffleProducer.Builder::build).toList();
      }
    }
    committedEpochs[index] = report.getCommittedEpoch();
    if (report.hasPoints() && report.getCommittedEpoch() > getTruncatedEpoch()) {
      Refusals.require(
          report.getPoints().getVnodes().equals(VnodeRanges.toMessage(log.getAllVnodes())),
          ErrorCode.INVALID_ARGUMENT,
          "the owner of buckets must report the points of all vnodes %s",
          log.getAllVnodes());
      if (candidatesByEpoch.size() >= MAX_CANDIDATE_COUNT) {
        candidatesByEpoch.pollLastEntry();
      }
      candidatesByEpoch.put(report.getCommittedEpoch(), report.getPoints());
    }
    submitTruncation();
  }

  /** Answers {@code report} of a running sink task. */
  BucketDirective createDirective(SinkTaskId id, BucketReport report) {
    int index = getIndex(id);
    long epoch = getCommittedEpoch();
    boolean holdsTruncation =
        committedEpochs[index] == epoch
            && epoch > getTruncatedEpoch()
            && !candidatesByEpoch.containsKey(epoch);
    return BucketDirective.newBuilder()
        .setPlanGeneration(generation)
        .addAllProducers(report.getPlanGeneration() == generation ? List.of() : completeProducers)
        .setNeedsPoints(index < REPORTING_SINK_TASK_COUNT || holdsTruncation)
        .build();
  }

  /** A rewind may lower it within the generation. */
  private long getTruncatedEpoch() {
    return Math.max(submittedEpoch, sink.getTruncatedEpoch(log.getAllVnodes()).value());
  }

  private int getIndex(SinkTaskId id) {
    return Objects.requireNonNull(indexesByFirstVnode.get(id.getFirstVnode()));
  }

  private void submitTruncation() {
    Map.Entry<Long, TruncationPoints> held =
        submittedEpoch > 0 ? null : candidatesByEpoch.floorEntry(getCommittedEpoch());
    if (held == null) {
      return;
    }
    submittedEpoch = held.getKey();
    candidatesByEpoch.headMap(submittedEpoch, true).clear();

    Truncate truncation =
        Truncate.newBuilder()
            .setLogId(log.getId().toString())
            .setSinkId(sink.getId().toString())
            .setGeneration(generation)
            .setPoints(held.getValue())
            .setRetainRows(true)
            .build();
    truncations
        .submitTruncation(truncation, /* isUrgent= */ false)
        .whenComplete((_, failure) -> finishTruncation(failure));
  }

  private void finishTruncation(@Nullable Throwable failure) {
    submittedEpoch = 0;
    error = TruncationQueue.describeRefusal(failure);
    if (failure == null) {
      submitTruncation();
    }
  }

  private ShuffleProducer.Builder describeProducer(PlannedSinkTask sinkTask) {
    return ShuffleProducer.newBuilder()
        .setVnodes(VnodeRanges.toMessage(sinkTask.vnodes()))
        .setSinkTask(
            SinkTaskId.newBuilder()
                .setLogId(log.getId().toString())
                .setSinkId(sink.getId().toString())
                .setGeneration(sinkTask.generation())
                .setFirstVnode(sinkTask.vnodes().start())
                .setWorker(sinkTask.worker()));
  }
}
