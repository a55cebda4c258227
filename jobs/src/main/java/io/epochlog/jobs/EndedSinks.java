package io.epochlog.jobs;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.SinkId;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.common.JobStatuses;
import io.epochlog.jobs.common.Polling;
import io.epochlog.jobs.jobfile.SinkTargets;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.TargetRecord;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Fences the removed sinks of one job in their targets, to which a commit may be in flight. */
public record EndedSinks(
    AdminClient admin,
    ConnectorRegistry connectors,
    String jobName,
    Consumer<String> warningPrinter) {
  public static final String DISCARD_OPTION = "--discard-undelivered";
  public static final String ABANDON_OPTION = "--abandon-target";
  public static final String ABANDON_DESCRIPTION =
      "With --discard-undelivered: go ahead even if a commit in flight can still reach a target.";

  private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** One store that a sink has written. */
  private record Shard(TargetRecord target, Sink sink, int index) {
    /** Returns a value that is equal before and after the removal. */
    List<Object> getKey() {
      return List.of(target.getSinkId(), target.getSpec().getConnector(), index);
    }

    String describeFailure(SinkException failure) {
      return "a commit of sink %s that is in flight can still arrive, because this command cannot fence shard %d: %s"
          .formatted(
              target.getSpec().getName(),
              index,
              Formats.formatSingleLine(String.valueOf(failure.getMessage())));
    }
  }

  /**
   * Runs {@code removal}, fences the sinks that {@code isEnded} selects by name, and warns of a
   * failure.
   */
  void removeSinks(Predicate<String> isEnded, Runnable removal) {
    JobStatus job = admin.getJobStatus(jobName);
    removal.run();
    tryFences(listEndedShards(job, isEnded));
  }

  /** Is {@link #removeSinks}, but succeeds only once no commit of those sinks can arrive. */
  void discardSinks(Predicate<String> isEnded, Runnable removal, boolean abandonsTarget) {
    if (abandonsTarget) {
      removeSinks(isEnded, removal);
      return;
    }
    JobStatus job = admin.getJobStatus(jobName);
    Set<List<Object>> settledKeys = new HashSet<>();
    Set<String> pausedNames = new HashSet<>();
    try {
      for (Shard shard : listShards(job, isEnded)) {
        if (shard.sink().canFenceReaders()
            && !shard.target().getUnclaimed()
            && !needsFence(shard, pausedNames)) {
          settledKeys.add(shard.getKey());
        }
      }
      removal.run();
    } catch (CommandException | RpcException e) {
      pausedNames.forEach(name -> setPaused(name, false));
      throw e;
    }
    List<Shard> unsettled =
        listEndedShards(job, isEnded).stream()
            .filter(shard -> !settledKeys.contains(shard.getKey()))
            .toList();
    tryFences(unsettled.stream().filter(shard -> !shard.sink().canFenceReaders()).toList());
    requireFences(unsettled.stream().filter(shard -> shard.sink().canFenceReaders()).toList());
  }

  /** Fences the ended sinks of the newest job of this name that has any. */
  void fenceEndedSinks() {
    requireFences(
        admin.getJobCatalog().getJobsList().stream()
            .filter(job -> job.getSpec().getName().equals(jobName))
            .map(job -> selectEnded(listShards(job)))
            .filter(shards -> !shards.isEmpty())
            .findFirst()
            .orElseThrow(
                () ->
                    new CommandException(
                        "the cluster records no ended sink of a job named " + jobName)));
  }

  /**
   * Returns true if this command can reach {@code shard}, and false if no commit is in flight to
   * it. Otherwise it refuses the removal. No connection error proves that the server has stopped,
   * because a proxy or another server at that address can cause the same error.
   */
  private boolean needsFence(Shard shard, Set<String> pausedNames) {
    try {
      shard.sink().checkAccess(shard.index());
      return true;
    } catch (SinkException failure) {
      String name = shard.target().getSpec().getName();
      if (!shard.target().hasLastEpoch() && settleCommits(name, pausedNames)) {
        return false;
      }
      throw new CommandException(
          "nothing was removed: %s. Repeat the command once it can reach the target with the sink's credentials. If the table is not used again, or may get one more commit, pass %s"
              .formatted(shard.describeFailure(failure), ABANDON_OPTION));
    }
  }

  /**
   * Pauses the sink, and returns whether its workers have got an answer to each of their commits.
   */
  private boolean settleCommits(String sinkName, Set<String> pausedNames) {
    if (!fetchSink(sinkName).getState().equals("paused")) {
      pausedNames.add(sinkName);
      setPaused(sinkName, true);
    }
    Polling.waitUntil(PAUSE_TIMEOUT, POLL_INTERVAL, () -> !fetchSink(sinkName).getPausePending());
    return fetchSink(sinkName).getCommitsSettled();
  }

  private void setPaused(String sinkName, boolean isPaused) {
    admin.updateSink(
        UpdateSinkRequest.newBuilder()
            .setJobName(jobName)
            .setSinkName(sinkName)
            .setPaused(isPaused)
            .build());
  }

  private SinkStatus fetchSink(String sinkName) {
    return JobStatuses.selectSink(admin.getJobStatus(jobName), sinkName);
  }

  private List<Shard> listEndedShards(JobStatus job, Predicate<String> isEnded) {
    return selectEnded(listShards(job, isEnded));
  }

  private static List<Shard> selectEnded(List<Shard> shards) {
    Set<String> presentIds =
        shards.stream()
            .map(Shard::target)
            .filter(target -> !target.hasLastEpoch())
            .map(TargetRecord::getSinkId)
            .collect(Collectors.toSet());
    return shards.stream()
        .filter(shard -> !presentIds.contains(shard.target().getSinkId()))
        .toList();
  }

  /** Returns the stores of the selected sinks of {@code job} that had rows to commit. */
  private List<Shard> listShards(JobStatus job, Predicate<String> isSelected) {
    List<String> sinkIds =
        job.getSinksList().stream()
            .filter(sink -> isSelected.test(sink.getName()) && !sink.getState().equals("finished"))
            .map(SinkStatus::getSinkId)
            .toList();
    return admin.findJobRecord(job.getLogId()).map(this::listShards).orElse(List.of()).stream()
        .filter(shard -> sinkIds.contains(shard.target().getSinkId()))
        .toList();
  }

  /**
   * Returns each location of each sink with its latest options, because a frozen reader may be
   * connected to one that an update has left.
   */
  private List<Shard> listShards(JobRecord job) {
    Set<List<Object>> locations = new HashSet<>();
    List<Shard> shards = new ArrayList<>();
    for (TargetRecord target : job.getTargetsList().reversed()) {
      SinkSpec spec = target.getSpec();
      // The result is empty if this machine lacks the plug-in.
      Optional<Sink> sink = SinkTargets.createSink(connectors, job.getSpec(), spec);
      if (sink.isPresent()
          && locations.add(
              List.of(
                  target.getSinkId(),
                  SinkTargets.identifyShardTargets(connectors, job.getSpec(), spec)))) {
        IntStream.range(0, spec.getShardCount())
            .forEach(index -> shards.add(new Shard(target, sink.get(), index)));
      }
    }
    return shards;
  }

  private void tryFences(List<Shard> shards) {
    for (String failure : fenceShards(shards)) {
      warningPrinter.accept(
          "Warning: %s. To try again, run: epochlog sink fence %s".formatted(failure, jobName));
    }
  }

  private void requireFences(List<Shard> shards) {
    List<String> failures = fenceShards(shards);
    if (!failures.isEmpty()) {
      throw new CommandException(
          "the sink is removed, but %s. Before the table is used again, run: epochlog sink fence %s"
              .formatted(String.join("; ", failures), jobName));
    }
  }

  /** Returns a description of each failure. */
  private static List<String> fenceShards(List<Shard> shards) {
    List<String> failures = new ArrayList<>();
    for (Shard shard : shards) {
      PredecessorSink ended =
          new PredecessorSink(
              SinkId.parse(shard.target().getSinkId()),
              new ConnectorOptions(shard.target().getSpec().getConnector()),
              ReplacementKind.REMOVED);
      try {
        shard.sink().fenceReaders(ended, shard.index());
      } catch (SinkException e) {
        failures.add(shard.describeFailure(e));
      }
    }
    return failures;
  }
}
