package io.epochlog.coordinator.state.job;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.epochlog.coordinator.proto.SnapshotHeader;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.rpc.KeyVersions;
import io.epochlog.rpc.proto.FormerSinkMessage;
import io.epochlog.rpc.proto.GetJobCatalogRequest;
import io.epochlog.rpc.proto.GetJobCatalogResponse;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TargetRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Records which inputs have gone to which targets, beyond the life of a job or a sink. Only the
 * version decides the result of a command: members that upgrade from different snapshots have
 * different records of earlier jobs.
 */
public final class JobCatalog {
  private static final int MAX_DROPPED_JOB_BYTES = 16 << 20;
  private static final int MAX_FORMER_TARGETS_PER_JOB = 1000;

  /** Each successor has fenced those before it. */
  private static final int MAX_FENCED_SINK_COUNT = KeyVersions.MAX_FORMER_SINK_COUNT;

  private static final Comparator<RemovedSink> NEWEST_FIRST =
      Comparator.comparingLong(former -> -former.target().getEndVersion());

  /** The splits stay serialized, because parsed ones take over ten times the memory. */
  private record DroppedJob(JobRecord withoutSplits, ByteString serialized) {
    JobRecord parseRecord() {
      try {
        return JobRecord.parseFrom(serialized);
      } catch (InvalidProtocolBufferException malformed) {
        throw new IllegalStateException(
            "the record of log " + withoutSplits.getLogId() + " is malformed", malformed);
      }
    }
  }

  private record RemovedSink(JobSpec job, boolean isOtherJob, TargetRecord target) {
    FormerSinkMessage toMessage(JobSpec successorJob, SinkSpec successor) {
      return FormerSinkMessage.newBuilder()
          .setSinkId(target.getSinkId())
          .setConnector(target.getSpec().getConnector())
          .addAllTableIds(target.getTableIdsList())
          .setOtherJob(isOtherJob)
          .setOtherSchema(
              isOtherJob
                  && !KeyVersions.areCompatible(job, target.getSpec(), successorJob, successor))
          .build();
    }
  }

  private final Map<String, List<TargetRecord>> formerTargetsByLogId = new TreeMap<>();
  private final Deque<DroppedJob> droppedJobs = new ArrayDeque<>();
  private long droppedJobBytes;
  private long version;

  @StateMachineOnly
  public JobCatalog(SnapshotHeader stored) {
    version = stored.getCatalogVersion();
    stored.getDroppedJobsList().forEach(this::addDroppedJob);
    for (JobRecord job : stored.getFormerTargetsList()) {
      formerTargetsByLogId.put(job.getLogId(), new ArrayList<>(job.getTargetsList()));
    }
  }

  @StateMachineOnly
  public void writeTo(SnapshotHeader.Builder header) {
    // As an unknown field, the serialized records are written without being parsed.
    UnknownFieldSet.Field.Builder dropped = UnknownFieldSet.Field.newBuilder();
    droppedJobs.forEach(job -> dropped.addLengthDelimited(job.serialized()));
    header
        .setCatalogVersion(version)
        .mergeUnknownFields(
            UnknownFieldSet.newBuilder()
                .addField(SnapshotHeader.DROPPED_JOBS_FIELD_NUMBER, dropped.build())
                .build());
    formerTargetsByLogId.forEach(
        (logId, targets) ->
            header.addFormerTargetsBuilder().setLogId(logId).addAllTargets(targets));
  }

  long getVersion() {
    return version;
  }

  void incrementVersion() {
    version++;
  }

  /** Records the options of {@code sink} before they are replaced or the sink is removed. */
  @StateMachineOnly
  public void recordFormerTarget(LogState log, SinkState sink) {
    if (isUnclaimed(log, sink)) {
      return;
    }
    // Even a sink without rows has renamed its predecessor's key table, which the next one needs.
    boolean hasRows = log.getSaved().getTotalRows() > 0;
    if (!hasRows && !KeyVersions.hasVersions(sink.getSpec())) {
      return;
    }
    String sinkId = sink.getId().toString();
    List<TargetRecord> targets =
        formerTargetsByLogId.computeIfAbsent(log.getId().toString(), _ -> new ArrayList<>());
    targets.removeIf(
        target ->
            target.getSinkId().equals(sinkId)
                && target.getSpec().getConnector().equals(sink.getSpec().getConnector()));
    targets.add(
        createTarget(sink)
            .setLastEpoch(hasRows ? log.getCommittedEpoch().value() : 0)
            .setEndVersion(version)
            .build());
    if (targets.size() > MAX_FORMER_TARGETS_PER_JOB) {
      targets.removeFirst();
    }
  }

  @StateMachineOnly
  public void recordDrop(LogState log) {
    log.getSinks().forEach(sink -> recordFormerTarget(log, sink));
    JobRecord job =
        createRecord(log).setDropped(true).addAllSplits(log.getSplits().getSplits()).build();
    if (formerTargetsByLogId.remove(job.getLogId()) != null) {
      addDroppedJob(job);
    }
  }

  /**
   * Describes the present jobs, which are {@code logs}, and then the dropped ones, newest first.
   */
  @StateMachineOnly
  public GetJobCatalogResponse.Builder describeJobs(
      Collection<LogState> logs, GetJobCatalogRequest request) {
    if (request.getNamesOnly()) {
      return GetJobCatalogResponse.newBuilder()
          .addAllJobs(logs.stream().map(JobCatalog::describeNames).toList());
    }
    String logId = request.getLogId();
    Stream<JobRecord> jobs =
        Stream.concat(
            logs.stream().map(log -> describeJob(log, logId)),
            droppedJobs.reversed().stream()
                .map(
                    job ->
                        job.withoutSplits().getLogId().equals(logId)
                            ? job.parseRecord()
                            : job.withoutSplits()));
    return GetJobCatalogResponse.newBuilder()
        .setVersion(version)
        .addAllJobs(
            logId.isEmpty()
                ? jobs.map(JobCatalog::removeDetail).toList()
                : jobs.filter(job -> job.getLogId().equals(logId)).toList());
  }

  /** Adds the ids of its tables to a sink that was replaced in {@code log}. */
  @StateMachineOnly
  public FormerSinkMessage addTableIds(LogState log, FormerSinkMessage replaced) {
    return formerTargetsByLogId.getOrDefault(log.getId().toString(), List.of()).reversed().stream()
        .filter(target -> target.getSinkId().equals(replaced.getSinkId()))
        .findFirst()
        .map(target -> replaced.toBuilder().addAllTableIds(target.getTableIdsList()).build())
        .orElse(replaced);
  }

  /**
   * Returns the latest removed sinks whose readers may still write a table with the name of that of
   * {@code sink}, or whose key versions it may need after a rename, newest first. The connector
   * decides whether it is the same table.
   */
  @StateMachineOnly
  public List<FormerSinkMessage> listRemovedSinks(
      Collection<LogState> logs, LogState ownLog, SinkSpec sink) {
    List<RemovedSink> removed =
        logs.stream()
            .flatMap(
                log ->
                    formerTargetsByLogId
                        .getOrDefault(log.getId().toString(), List.of())
                        .reversed()
                        .stream()
                        .filter(target -> log.findSink(target.getSinkId()) == null)
                        .map(target -> new RemovedSink(log.getSpec(), !log.equals(ownLog), target)))
            .toList();
    Stream<RemovedSink> dropped =
        droppedJobs.reversed().stream()
            .map(DroppedJob::withoutSplits)
            .flatMap(
                job ->
                    job.getTargetsList().reversed().stream()
                        .map(target -> new RemovedSink(job.getSpec(), true, target)));
    List<String> table = findTableName(sink);
    List<RemovedSink> selected = new ArrayList<>();
    // Other jobs do not displace the job's own sinks, whose versions are kept without an option.
    for (Stream<RemovedSink> sinks :
        List.of(
            removed.stream().filter(former -> !former.isOtherJob()),
            removed.stream().filter(RemovedSink::isOtherJob),
            dropped)) {
      int otherNameCount = 0;
      int sameNameCount = 0;
      for (RemovedSink former : sinks.sorted(NEWEST_FIRST).toList()) {
        SinkSpec spec = former.target().getSpec();
        if (findTableName(spec).equals(table)
            ? sameNameCount++ < MAX_FENCED_SINK_COUNT
            : mayShareVersions(former.target(), sink) && otherNameCount++ < MAX_FENCED_SINK_COUNT) {
          selected.add(former);
        }
      }
    }
    return selected.stream()
        .sorted(NEWEST_FIRST)
        .map(former -> former.toMessage(ownLog.getSpec(), sink))
        .toList();
  }

  private static boolean mayShareVersions(TargetRecord former, SinkSpec sink) {
    return former.getTableIdsCount() > 0
        && KeyVersions.hasVersions(sink)
        && KeyVersions.hasVersions(former.getSpec());
  }

  /** Returns the sink's type, and its option {@code table} without schema, quotes or case. */
  public static List<String> findTableName(SinkSpec sink) {
    Stream<String> names =
        sink.getConnector().getOptionsList().stream()
            .filter(option -> option.getKey().equals("table"))
            .flatMap(option -> option.getValuesList().stream())
            .map(name -> name.substring(name.lastIndexOf('.') + 1).replace("\"", "").strip());
    return Stream.concat(Stream.of(sink.getConnector().getType()), names)
        .map(text -> text.toLowerCase(Locale.ROOT))
        .toList();
  }

  private static JobRecord describeNames(LogState log) {
    JobRecord.Builder job = JobRecord.newBuilder().setLogId(log.getId().toString());
    job.getSpecBuilder().setName(log.getSpec().getName());
    for (SinkState sink : log.getSinks()) {
      job.addTargetsBuilder()
          .setSinkId(sink.getId().toString())
          .getSpecBuilder()
          .setName(sink.getSpec().getName());
    }
    return job.build();
  }

  private JobRecord describeJob(LogState log, String detailedLogId) {
    JobRecord.Builder job = createRecord(log);
    log.getSinks()
        .forEach(sink -> job.addTargets(createTarget(sink).setUnclaimed(isUnclaimed(log, sink))));
    if (job.getLogId().equals(detailedLogId)) {
      job.addAllSplits(log.getSplits().getSplits())
          .setOffsetsDigest(log.getSplits().computeOffsetsDigest())
          .setLastEpochWithOtherVnodes(
              log.getChains().getKeyMappings().getLastEpochWithOtherVnodes());
    }
    return job.build();
  }

  private JobRecord.Builder createRecord(LogState log) {
    return JobRecord.newBuilder()
        .setLogId(log.getId().toString())
        .setSpec(log.getSpec())
        .setInputEnded(log.hasInputEnded())
        .setDrained(
            log.getBacklogRows() == 0
                && log.getSinks().stream()
                    .allMatch(sink -> sink.getClaims().isVerified(log.getAllVnodes())))
        .addAllTargets(formerTargetsByLogId.getOrDefault(log.getId().toString(), List.of()));
  }

  /** A sink task writes no row before its claim is recorded. Truncation points may lag commits. */
  private static boolean isUnclaimed(LogState log, SinkState sink) {
    return sink.getClaims().encodeClaimedVnodes(log.getAllVnodes()).isEmpty()
        && sink.getCommittedRowCount() == 0;
  }

  private static TargetRecord.Builder createTarget(SinkState sink) {
    TargetRecord.Builder target = TargetRecord.newBuilder();
    sink.findExemptInput().ifPresent(target::setExemptInput);
    return target
        .setSinkId(sink.getId().toString())
        .setSpec(sink.getSpec())
        .addAllTableIds(sink.getClaims().listTableIds())
        .addAllStartSplits(sink.getStartSplits());
  }

  private static JobRecord removeDetail(JobRecord job) {
    JobRecord.Builder summary = job.toBuilder().clearSplits();
    summary.getTargetsBuilderList().forEach(target -> target.clearStartSplits().clearExemptInput());
    if (job.getSpec().hasSource()) {
      summary.getSpecBuilder().getSourceBuilder().getConnectorBuilder().clearOptions();
    }
    return summary.build();
  }

  private void addDroppedJob(JobRecord job) {
    droppedJobs.add(new DroppedJob(job.toBuilder().clearSplits().build(), job.toByteString()));
    droppedJobBytes += job.getSerializedSize();
    while (droppedJobBytes > MAX_DROPPED_JOB_BYTES && droppedJobs.size() > 1) {
      droppedJobBytes -= droppedJobs.remove().serialized().size();
    }
  }

  /** Returns the ids of the logs that {@link #listRemovedSinks} needs, in ascending order. */
  public Stream<String> streamLogIdsWithFormerTargets() {
    return formerTargetsByLogId.keySet().stream();
  }
}
