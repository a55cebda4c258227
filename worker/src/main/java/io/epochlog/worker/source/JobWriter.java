package io.epochlog.worker.source;

import io.epochlog.client.connector.PrefetchingSource;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SplitError;
import io.epochlog.client.encryption.LogKeys;
import io.epochlog.client.stream.SegmentSchedule;
import io.epochlog.client.writer.ActorWriter;
import io.epochlog.client.writer.WriterContext;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.WriterAssignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One writer group of one job on this worker: its source, actors and {@link BarrierWriter}. It has
 * its own threads, so a source that is stuck delays no other generation or job. Confined to the
 * writers' loop.
 */
final class JobWriter implements BarrierWriter.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JobWriter.class);

  private final WriterContext context;
  private final JobResources resources;
  private final WriterAssignment assignment;
  private final SourceOptions options;
  private final Runnable onFenced;
  private final GuardedLoop loop;
  private final SourceCaller caller;
  private final ReaderEvictor evictor;
  private final BarrierWriter writer;
  private final List<SourceActor> actors;
  private final ActorScheduler scheduler;
  private @Nullable CreatedSource source;
  private @Nullable InputPrefetcher prefetcher;
  private @Nullable SplitDiscovery discovery;
  private @Nullable SplitReporter reporter;
  private double rowsPerSecond;
  private String creationError = "";
  private boolean closed;

  JobWriter(
      WriterContext context,
      JobResources resources,
      WriterAssignment assignment,
      SourceOptions options,
      SegmentSchedule segments,
      Runnable onFenced) {
    this.onFenced = onFenced;
    this.context = context;
    this.resources = resources;
    this.assignment = assignment;
    this.options = options;
    loop = context.createGuardedLoop();
    writer = new BarrierWriter(context, assignment, segments.addWriter(), this);
    actors = createActors(writer.getSegments().getActors(), assignment.getSplitsList());
    String jobName = assignment.getJob().getName();
    scheduler =
        new ActorScheduler(
            loop,
            resources,
            "write-" + jobName,
            writer.getSegments(),
            actors,
            options,
            writer::reportInputStatus);
    caller = new SourceCaller(loop, resources, "source-" + jobName);
    evictor = new ReaderEvictor(loop, resources, "evict-" + jobName, actors);
  }

  WriterAssignment getAssignment() {
    return assignment;
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns the source if it has been created and {@code next} would create an equal one. */
  @Nullable CreatedSource findReusableSource(WriterAssignment next) {
    JobSpec job = next.getJob();
    JobSpec ownJob = assignment.getJob();
    boolean equal =
        ownJob.getSource().getConnector().equals(job.getSource().getConnector())
            && ownJob.getEncryption().equals(job.getEncryption())
            && ownJob.getSchema().equals(job.getSchema())
            && assignment.getSinksList().equals(next.getSinksList())
            && assignment.getFeatureLevel() == next.getFeatureLevel();
    return equal ? source : null;
  }

  /**
   * Creates the source, with retries, and then polls it, or the one that another group has by then.
   */
  void startSource(Callable<Source> sourceCreator, Supplier<Optional<CreatedSource>> sharedSource) {
    caller.callSource(
        () ->
            CreatedSource.prepareSource(
                sourceCreator.call(),
                resources.sourceAccount(),
                new CoordinatorCheckpointReader(context, resources.logId()),
                LogKeys.loadKey(assignment.getJob())),
        created -> startPolling(sharedSource.get().orElse(created)),
        failure -> {
          String error = "the source cannot be created on this worker: " + failure;
          if (!error.equals(creationError)) {
            LOG.warn("Job {}: {}", assignment.getJob().getName(), error);
          }
          creationError = error;
          writer.reportInputStatus();
          loop.schedule(options.retryDelay(), () -> startSource(sourceCreator, sharedSource));
        });
  }

  @Override
  public boolean handleBarrier(long epoch) {
    return prefetcher == null ? scheduler.requestCuts(epoch) : prefetcher.handleBarrier(epoch);
  }

  @Override
  public void prepareForBarrier(Runnable onFlushed) {
    if (prefetcher == null) {
      scheduler.requestFlushes(onFlushed);
    } else {
      prefetcher.prepareForBarrier(onFlushed);
    }
  }

  @Override
  public void handleCapacity() {
    scheduler.dispatchTasks();
  }

  @Override
  public void setRowRate(double newRowsPerSecond) {
    rowsPerSecond = newRowsPerSecond;
    if (source != null
        && !source.selfPaced()
        && assignment.getJob().getSource().getRowsPerSecond() > 0) {
      scheduler.limitRowRate(rowsPerSecond);
    }
  }

  @Override
  public OptionalDouble measureRateDemand() {
    return scheduler.measureRateDemand();
  }

  @Override
  public Map<Integer, Long> countUnreadRows() {
    Map<Integer, Long> countsByVnode = new TreeMap<>();
    if (!scheduler.isThrottled()) {
      actors.forEach(actor -> actor.addUnreadRowCounts(countsByVnode));
    }
    return countsByVnode;
  }

  @Override
  public boolean isWaitingForCapacity() {
    return scheduler.hasReadyActors();
  }

  @Override
  public InputStatus getInputStatus() {
    int unfinishedSplitCount = 0;
    List<SplitError> errors = new ArrayList<>();
    for (SourceActor actor : actors) {
      unfinishedSplitCount += actor.getUnfinishedSplitCount();
      if (!actor.getErrors().isEmpty()) {
        errors.addAll(actor.getErrors());
      }
    }
    scheduler.describeSlowPoll().ifPresent(error -> errors.add(new SplitError(error, false)));
    String sourceError = discovery != null ? discovery.getError() : creationError;
    if (!sourceError.isEmpty()) {
      errors.add(new SplitError(sourceError, false));
    }
    caller.describeSlowCall().ifPresent(error -> errors.add(new SplitError(error, false)));
    // The sort is stable, and puts first an error that the user has to correct.
    errors.sort(Comparator.comparing(error -> !error.inputRejected()));
    String message = errors.isEmpty() ? "" : errors.getFirst().message();
    return new InputStatus(
        unfinishedSplitCount,
        errors.size() > 1 ? "%s (and %d more)".formatted(message, errors.size() - 1) : message,
        !errors.isEmpty() && errors.getFirst().inputRejected());
  }

  @Override
  public void handleFenced() {
    close();
    onFenced.run();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      loop.close();
      writer.close();
      scheduler.closeScheduler();
      caller.close();
      evictor.close();
      if (prefetcher != null) {
        prefetcher.close();
      }
      if (reporter != null) {
        reporter.stopReports();
      }
    }
  }

  void startPolling(CreatedSource newSource) {
    source = newSource;
    creationError = "";
    writer.reportInputStatus();
    setRowRate(rowsPerSecond);
    writer.getSegments().setKey(newSource.key());
    scheduler.startPolling(newSource);
    evictor.scheduleCheck();
    if (newSource.connector() instanceof PrefetchingSource prefetching) {
      writer.includePrefetchInLead();
      prefetcher =
          new InputPrefetcher(
              loop,
              resources.createExecutor("prefetch-" + assignment.getJob().getName(), 1),
              prefetching,
              scheduler,
              writer::getPendingEpoch);
    }
    boolean ownsFirstVnode = VnodeRanges.fromMessage(assignment.getVnodes()).contains(0);
    if (ownsFirstVnode && newSource.monitor().isPresent()) {
      reporter =
          new SplitReporter(
              context, resources, newSource.monitor().orElseThrow(), options.discoveryInterval());
      reporter.startReports();
    }
    if (ownsFirstVnode && newSource.canAddSplits()) {
      discovery =
          new SplitDiscovery(
              loop, caller, newSource.connector(), writer, options.discoveryInterval());
      discovery.scheduleSearch();
    }
  }

  private List<SourceActor> createActors(List<ActorWriter> writers, List<SplitState> states) {
    NavigableMap<Integer, List<SplitState>> splitsByVnode = new TreeMap<>();
    for (SplitState state : states) {
      splitsByVnode
          .computeIfAbsent(state.getVnodes().getStart(), start -> new ArrayList<>())
          .add(state);
    }
    List<SourceActor> actors = new ArrayList<>();
    for (ActorWriter writer : writers) {
      VnodeRange vnodes = writer.getVnodes();
      Collection<List<SplitState>> splits =
          splitsByVnode.subMap(vnodes.start(), vnodes.end()).values();
      actors.add(
          new SourceActor(writer, splits.stream().flatMap(List::stream).toList(), resources));
    }
    return actors;
  }
}
