package io.epochlog.worker.source;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.epochlog.client.assignment.JobSources;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.isolation.ConnectorThreads;
import io.epochlog.client.memory.MemoryPool;
import io.epochlog.client.stream.SegmentSchedule;
import io.epochlog.client.writer.WriterContext;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.worker.WorkerOptions;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the running writers equal to the assigned ones. Confined to the writers' loop. */
public final class WriterHost {
  private static final Logger LOG = LoggerFactory.getLogger(WriterHost.class);
  private static final int MAX_CLOSED_PHASE_COUNT = 10_000;

  private final NodeRuntime runtime;
  private final WriterContext context;
  private final ConnectorRegistry connectors;
  private final SourceOptions options;
  private final SegmentSchedule segments;
  private final ConnectorThreads threads;
  private final MemoryPool sourceMemory;
  private final MemoryPool pollMemory;

  /**
   * The start phases of the most recently closed writers. A second start would repeat rows. The
   * highest generation is no substitute, because restored coordinators continue with lower ones.
   */
  private final SequencedSet<PhaseId> closedPhases = new LinkedHashSet<>();

  private final Map<String, JobResources> resourcesByLogId = new HashMap<>();

  /** One writer for each group. A fenced writer stays here while it is assigned. */
  private ListMultimap<String, JobWriter> writersByLogId = LinkedListMultimap.create();

  private List<WriterAssignment> assignments = List.of();
  private Consumer<Map<String, Long>> closedWriterListener = _ -> {};

  public WriterHost(
      NodeRuntime runtime,
      WriterContext context,
      ConnectorRegistry connectors,
      WorkerOptions options,
      SegmentSchedule segments) {
    this.segments = segments;
    this.runtime = runtime;
    this.context = context;
    this.connectors = connectors;
    this.options = options.sources();
    GuardedLoop loop = context.createGuardedLoop();
    this.threads = new ConnectorThreads(loop);
    this.sourceMemory = new MemoryPool(options.sources().memoryBytes(), loop::getNanoTime);
    this.pollMemory = new MemoryPool(options.buffers().workingBytes(), loop::getNanoTime);
  }

  /** Sets what gets, for each log id, the generation of an assigned writer that does not run. */
  public void setClosedWriterListener(Consumer<Map<String, Long>> listener) {
    closedWriterListener = listener;
  }

  public void applyAssignments(List<WriterAssignment> newAssignments) {
    assignments = newAssignments;
    ListMultimap<String, WriterAssignment> assignmentsByLogId =
        Multimaps.index(assignments, WriterHost::getLogId);
    ListMultimap<String, JobWriter> previousWriters = writersByLogId;
    writersByLogId = LinkedListMultimap.create();
    previousWriters.forEach(
        (logId, writer) -> {
          if (assignmentsByLogId.get(logId).stream()
              .anyMatch(assignment -> standsFor(writer, assignment))) {
            writersByLogId.put(logId, writer);
          } else {
            closeWriter(writer);
          }
        });
    for (WriterAssignment assignment : assignments) {
      if (findWriter(assignment).isEmpty()
          && !assignment.getAdopted()
          && !closedPhases.contains(assignment.getStartPhase())) {
        startWriter(assignment, previousWriters.get(getLogId(assignment)));
      }
    }
    for (String logId : previousWriters.keySet()) {
      if (!writersByLogId.containsKey(logId)) {
        requireNonNull(resourcesByLogId.remove(logId)).closeAccounts();
      }
    }
    reportClosedWriters();
  }

  /** A running writer of a later generation shows that a deposed leader has sent the assignment. */
  private static boolean standsFor(JobWriter writer, WriterAssignment assignment) {
    WriterAssignment own = writer.getAssignment();
    return getGeneration(own) == getGeneration(assignment)
        || (getGeneration(own) > getGeneration(assignment)
            && !writer.isClosed()
            && VnodeRanges.fromMessage(own.getVnodes())
                .overlaps(VnodeRanges.fromMessage(assignment.getVnodes())));
  }

  private Optional<JobWriter> findWriter(WriterAssignment assignment) {
    return writersByLogId.get(getLogId(assignment)).stream()
        .filter(writer -> standsFor(writer, assignment))
        .findFirst();
  }

  private void reportClosedWriters() {
    Map<String, Long> generationsByLogId = new TreeMap<>();
    for (WriterAssignment assignment : assignments) {
      if (findWriter(assignment).map(JobWriter::isClosed).orElse(true)) {
        generationsByLogId.putIfAbsent(getLogId(assignment), getGeneration(assignment));
      }
    }
    closedWriterListener.accept(generationsByLogId);
  }

  /** The groups of a job share one source, so that their readers can share its connections. */
  private Optional<CreatedSource> findSharedSource(
      WriterAssignment assignment, List<JobWriter> writers) {
    return threads.findRefusal(getLogId(assignment)).isPresent()
        ? Optional.empty()
        : writers.stream()
            .flatMap(writer -> Stream.ofNullable(writer.findReusableSource(assignment)))
            .findFirst();
  }

  private void startWriter(WriterAssignment assignment, List<JobWriter> previousWriters) {
    JobSpec job = assignment.getJob();
    String logId = getLogId(assignment);
    JobResources resources =
        resourcesByLogId.computeIfAbsent(
            logId,
            _ ->
                new JobResources(
                    logId, runtime, threads, sourceMemory.openAccount(), pollMemory.openAccount()));
    JobWriter writer =
        new JobWriter(context, resources, assignment, options, segments, this::reportClosedWriters);
    writersByLogId.put(logId, writer);
    findSharedSource(assignment, previousWriters)
        .ifPresentOrElse(
            writer::startPolling,
            () ->
                writer.startSource(
                    () -> JobSources.createSource(connectors, assignment),
                    () -> findSharedSource(assignment, writersByLogId.get(logId))));
    LOG.info(
        "Job {}: started {} writer actors for vnodes {} in generation {}",
        job.getName(),
        assignment.getActorsCount(),
        VnodeRanges.fromMessage(assignment.getVnodes()),
        getGeneration(assignment));
  }

  private void closeWriter(JobWriter writer) {
    writer.close();
    closedPhases.add(writer.getAssignment().getStartPhase());
    if (closedPhases.size() > MAX_CLOSED_PHASE_COUNT) {
      closedPhases.removeFirst();
    }
  }

  private static String getLogId(WriterAssignment assignment) {
    return assignment.getStartPhase().getLogId();
  }

  private static long getGeneration(WriterAssignment assignment) {
    return assignment.getStartPhase().getGeneration();
  }
}
