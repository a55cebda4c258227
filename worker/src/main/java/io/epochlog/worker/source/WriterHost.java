package io.epochlog.worker.source;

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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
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

  /** A fenced writer stays here while it is assigned. */
  private Map<String, JobWriter> writersByLogId = new TreeMap<>();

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

  /** Sets what gets the generations, by log id, of the assigned writers that do not run. */
  public void setClosedWriterListener(Consumer<Map<String, Long>> listener) {
    closedWriterListener = listener;
  }

  public void applyAssignments(List<WriterAssignment> newAssignments) {
    assignments = newAssignments;
    Map<String, JobWriter> previousWriters = writersByLogId;
    writersByLogId = new TreeMap<>();
    for (WriterAssignment assignment : assignments) {
      String logId = assignment.getStartPhase().getLogId();
      JobWriter previous = previousWriters.remove(logId);
      boolean current =
          previous != null && getGeneration(previous.getAssignment()) >= getGeneration(assignment);
      if (!current
          && !assignment.getAdopted()
          && !closedPhases.contains(assignment.getStartPhase())) {
        writersByLogId.put(logId, replaceWriter(previous, assignment));
      } else if (previous != null) {
        writersByLogId.put(logId, previous);
      }
    }
    for (JobWriter removed : previousWriters.values()) {
      closeWriter(removed);
      removed.getResources().closeAccounts();
    }
    reportClosedWriters();
  }

  private void reportClosedWriters() {
    Map<String, Long> generationsByLogId = new TreeMap<>();
    for (WriterAssignment assignment : assignments) {
      String logId = assignment.getStartPhase().getLogId();
      JobWriter writer = writersByLogId.get(logId);
      if (writer == null
          || writer.isClosed()
          || getGeneration(writer.getAssignment()) < getGeneration(assignment)) {
        generationsByLogId.put(logId, getGeneration(assignment));
      }
    }
    closedWriterListener.accept(generationsByLogId);
  }

  private JobWriter replaceWriter(@Nullable JobWriter previous, WriterAssignment assignment) {
    JobSpec job = assignment.getJob();
    CreatedSource reusable = previous == null ? null : previous.findReusableSource(assignment);
    if (previous != null) {
      closeWriter(previous);
    }
    String logId = assignment.getStartPhase().getLogId();
    JobResources resources =
        previous != null
            ? previous.getResources()
            : new JobResources(
                logId, runtime, threads, sourceMemory.openAccount(), pollMemory.openAccount());
    JobWriter writer =
        new JobWriter(context, resources, assignment, options, segments, this::reportClosedWriters);
    if (reusable != null && threads.findRefusal(logId).isEmpty()) {
      writer.startPolling(reusable);
    } else {
      writer.startSource(() -> JobSources.createSource(connectors, assignment));
    }
    LOG.info(
        "Job {}: started {} writer actors for vnodes {} in generation {}",
        job.getName(),
        assignment.getActorsCount(),
        VnodeRanges.fromMessage(assignment.getVnodes()),
        getGeneration(assignment));
    return writer;
  }

  private void closeWriter(JobWriter writer) {
    writer.close();
    closedPhases.add(writer.getAssignment().getStartPhase());
    if (closedPhases.size() > MAX_CLOSED_PHASE_COUNT) {
      closedPhases.removeFirst();
    }
  }

  private static long getGeneration(WriterAssignment assignment) {
    return assignment.getStartPhase().getGeneration();
  }
}
