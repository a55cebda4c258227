package io.epochlog.simulation.model;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.fake.FakeCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state of one simulation that no crash of a node affects. */
public final class World {
  private final FakeCluster cluster;
  private final Draws draws;
  private final Multiset<Coverage> coverage = EnumMultiset.create(Coverage.class);
  private final List<Observer> observers = new ArrayList<>();
  private final Map<String, SimulatedJob> jobsByLogId = new LinkedHashMap<>();
  private final Map<String, SimulatedJob> temporaryJobsByLogId = new LinkedHashMap<>();
  private final Map<String, SimulatedDisk> disksByNodeId = new LinkedHashMap<>();
  private final NodeReleases releases = new NodeReleases();
  private MetadataStateMachine referenceStateMachine = new MetadataStateMachine();
  private @Nullable String violation;
  private boolean hasOrderBarriers;
  private boolean hasKeyedSinks;
  private @Nullable Duration maxBarrierWait;
  private @Nullable Duration checkpointInterval;

  /** Creates a world without nodes or jobs. */
  public World(long seed) {
    cluster = new FakeCluster(seed);
    draws = new Draws(cluster.createRandom());
  }

  public FakeCluster getCluster() {
    return cluster;
  }

  public NodeReleases getReleases() {
    return releases;
  }

  public Draws getDraws() {
    return draws;
  }

  /** Returns the state after every committed command, which no coordinator is ahead of. */
  public ClusterState getMetadata() {
    return referenceStateMachine.getState();
  }

  /** Returns the committed state of a sink, unless it or its job is gone. */
  public @Nullable SinkState findSink(String logId, String sinkId) {
    LogState log = getMetadata().findLog(logId);
    return log == null ? null : log.findSink(sinkId);
  }

  MetadataStateMachine getReferenceStateMachine() {
    return referenceStateMachine;
  }

  void setReferenceStateMachine(MetadataStateMachine stateMachine) {
    referenceStateMachine = stateMachine;
  }

  /** Registers a job before it is submitted. */
  public void addJob(SimulatedJob job) {
    jobsByLogId.put(job.getLogId(), job);
  }

  /** Registers a job without rows that may be dropped, which {@link #getJobs} does not list. */
  public void addTemporaryJob(SimulatedJob job) {
    temporaryJobsByLogId.put(job.getLogId(), job);
  }

  /** Returns the job of {@code logId}, which must have been added. */
  public SimulatedJob getJob(String logId) {
    return Objects.requireNonNull(jobsByLogId.getOrDefault(logId, temporaryJobsByLogId.get(logId)));
  }

  public List<SimulatedJob> getJobs() {
    return List.copyOf(jobsByLogId.values());
  }

  /** Returns the disk of a blob node, and creates it on first use. */
  public SimulatedDisk getDisk(String nodeId) {
    return disksByNodeId.computeIfAbsent(nodeId, _ -> new SimulatedDisk(this, nodeId));
  }

  public Collection<SimulatedDisk> getDisks() {
    return disksByNodeId.values();
  }

  /** Adds an observer, which is notified after those added earlier. */
  public void addObserver(Observer observer) {
    observers.add(observer);
  }

  /** Passes an event to each observer, unless the simulation has already failed. */
  public void notifyObservers(Consumer<Observer> event) {
    for (int index = 0; index < observers.size() && violation == null; index++) {
      event.accept(observers.get(index));
    }
  }

  /** Counts one visit of {@code branch}. */
  public void recordCoverage(Coverage branch) {
    coverage.add(branch);
  }

  public Multiset<Coverage> getCoverage() {
    return coverage;
  }

  /** Keeps the first violation. It is not thrown, because production code might catch it. */
  public void recordViolation(String message) {
    if (violation == null) {
      violation = "%s (at %d ms)".formatted(message, cluster.getNanoTime() / 1_000_000);
    }
  }

  public @Nullable String getViolation() {
    return violation;
  }

  /**
   * Gives the jobs order barriers, and every later sink its input requirements.
   *
   * @param hasKeyedSinks whether the sinks with one shard and their own transactions check key
   *     order
   */
  public void enableOrderBarriers(boolean hasKeyedSinks) {
    hasOrderBarriers = true;
    this.hasKeyedSinks = hasKeyedSinks;
  }

  /** Gives every later job this {@code max_barrier_wait}. */
  public void setMaxBarrierWait(Duration wait) {
    maxBarrierWait = wait;
  }

  /** Gives every later job this interval, in place of its scenario's usual one. */
  public void setCheckpointInterval(Duration interval) {
    checkpointInterval = interval;
  }

  public long chooseCheckpointIntervalMillis(long usualMillis) {
    return checkpointInterval == null ? usualMillis : checkpointInterval.toMillis();
  }

  public Optional<Duration> findMaxBarrierWait() {
    return Optional.ofNullable(maxBarrierWait);
  }

  /** Returns whether {@link #enableOrderBarriers} was called. */
  public boolean hasOrderBarriers() {
    return hasOrderBarriers;
  }

  boolean hasKeyedSinks() {
    return hasKeyedSinks;
  }
}
