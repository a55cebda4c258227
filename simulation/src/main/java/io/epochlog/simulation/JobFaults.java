package io.epochlog.simulation;

import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.CommandBatch;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import io.epochlog.simulation.model.ConsensusMember;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.StoreReplicas;
import io.epochlog.simulation.model.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Faults of sinks and sources, and changes by an administrator. None may delay a checkpoint. */
final class JobFaults {
  private static final int MAX_SINK_COUNT = 3;

  private final World world;
  private final Draws draws;
  private final SimulatedCluster cluster;
  private final Administrator admin;
  private int addedColumnCount;

  JobFaults(World world, SimulatedCluster cluster, Administrator admin) {
    this.world = world;
    this.draws = world.getDraws();
    this.cluster = cluster;
    this.admin = admin;
  }

  List<Fault> listFaults() {
    List<Fault> faults = new ArrayList<>(listCommonFaults());
    world
        .findMaxBarrierWait()
        .ifPresent(
            wait ->
                faults.add(
                    new Fault(
                        "wait for all writers",
                        () ->
                            toggleJob(
                                (update, on) ->
                                    update.setMaxBarrierWaitMs(on ? -1 : wait.toMillis())))));
    return faults;
  }

  private List<Fault> listCommonFaults() {
    return List.of(
        new Fault("sink refuses", () -> setSinkMode(SimulatedSink.Mode.REFUSING)),
        new Fault("sink hangs", () -> setSinkMode(SimulatedSink.Mode.HANGING)),
        new Fault("sink rejects", () -> setSinkMode(SimulatedSink.Mode.REJECTING)),
        new Fault("sink fails over", this::promoteStandby),
        new Fault("sink fails over after an outage", this::promoteStandbyAfterOutage),
        Fault.createInstant("restore a sink", this::restoreSink),
        new Fault("restore a shared progress table", this::restoreProgress),
        new Fault("pause a sink", () -> toggleSink(UpdateSinkRequest.Builder::setPaused)),
        new Fault(
            "limit a sink",
            () ->
                toggleSink(
                    (update, on) -> update.setRowsPerSecond(on ? draws.drawMagnitude(1, 200) : 0))),
        new Fault("pause a job", () -> toggleJob(UpdateJobRequest.Builder::setPaused)),
        new Fault(
            "limit historical reads",
            () ->
                toggleJob(
                    (update, on) -> update.setHistoricalReadLimit(on ? drawReadLimit() : -1))),
        new Fault("drain a node", this::drainNode),
        Fault.createInstant(
            "rescale a job",
            () -> admin.updateJob(drawJob(), update -> update.setParallelism(drawParallelism()))),
        Fault.createInstant(
            "rescale a sink",
            () -> admin.updateSink(drawSink(), update -> update.setParallelism(drawParallelism()))),
        Fault.createInstant(
            "change the cap",
            () ->
                admin.updateJob(
                    drawJob(), update -> update.setBacklogCapBytes(drawJob().drawBacklogCap()))),
        Fault.createInstant("move vnodes between sink tasks", this::moveVnodes),
        Fault.createInstant("add a column", this::addColumn),
        Fault.createInstant("add or remove a sink", this::addOrRemoveSink),
        Fault.createInstant("add a split", () -> drawJob().getSource().addSplit()),
        Fault.createInstant(
            "offer a burst", () -> drawJob().getSource().offerRows(draws.drawInt(20, 150))));
  }

  /** Sets the fault rates that last until {@link #endBackgroundFaults}. */
  void startBackgroundFaults() {
    for (SimulatedJob job : world.getJobs()) {
      job.getSource().setFailureProbability(draws.drawProbability(0.05));
      if (draws.drawChance(0.3)) {
        long limit = draws.drawMagnitude(2000, 100_000);
        admin.updateJob(job, update -> update.setHistoricalReadLimit(limit));
      }
      for (SimulatedSink sink : job.getSinks()) {
        if (draws.drawChance(0.3)) {
          slowVnodes(sink);
        }
        sink.setFaults(
            new SimulatedSink.Faults(
                draws.drawProbability(0.1),
                draws.drawProbability(0.3),
                draws.drawProbability(0.5),
                draws.drawProbability(0.5)));
      }
    }
  }

  void endBackgroundFaults() {
    for (SimulatedJob job : world.getJobs()) {
      job.getSource().setFailureProbability(0);
      job.getSinks().forEach(sink -> sink.setFaults(SimulatedSink.Faults.NONE));
      job.getSinks().forEach(SimulatedSink::clearRowDelay);
    }
  }

  private Runnable setSinkMode(SimulatedSink.Mode mode) {
    SimulatedSink sink = drawSink();
    sink.setMode(mode);
    return () -> sink.setMode(SimulatedSink.Mode.UP);
  }

  /** The burst makes a catch-up that lasts long enough to be balanced. */
  private void slowVnodes(SimulatedSink sink) {
    int firstVnode = draws.drawInt(0, sink.getJob().getVnodeCount() - 1);
    VnodeRange vnodes =
        new VnodeRange(firstVnode, draws.drawInt(firstVnode + 1, sink.getJob().getVnodeCount()));
    sink.setRowDelay(vnodes, draws.drawMillis(50, 300));
    sink.getJob().getSource().offerRows(draws.drawInt(20, 150));
  }

  /** Gives some vnodes of one sink task to its neighbour, as a catch-up does, but at any moment. */
  private void moveVnodes() {
    SimulatedSink target = drawSink();
    SinkState sink = requireNonNull(world.findSink(target.getJob().getLogId(), target.getId()));
    Plan.Builder plan = sink.getReaders().getPlan().toBuilder();
    if (plan.getGroupsCount() < 2) {
      return;
    }
    plan.getGroupsBuilderList()
        .forEach(
            sinkTask ->
                sinkTask.setGeneration(sink.getReaders().getGroupGeneration(sinkTask.build())));
    int index = draws.drawInt(1, plan.getGroupsCount() - 1);
    if (plan.getGroups(index - 1).getShardIndex() != plan.getGroups(index).getShardIndex()) {
      return;
    }
    int start = PhasePlan.getGroupRange(plan.getGroups(index - 1)).start();
    int end = PhasePlan.getGroupRange(plan.getGroups(index)).end();
    int boundary = draws.drawInt(start + 1, end - 1);
    setVnodes(plan.getGroupsBuilder(index - 1), new VnodeRange(start, boundary));
    setVnodes(plan.getGroupsBuilder(index), new VnodeRange(boundary, end));
    CommandBatch.Builder batch =
        CommandBatch.newBuilder().setFormatVersion(MetadataStateMachine.COMMAND_FORMAT_VERSION);
    batch
        .addCommandsBuilder()
        .getStartGenerationBuilder()
        .setLogId(target.getJob().getLogId())
        .setSinkId(target.getId())
        .setGeneration(sink.getReaders().getGeneration().value() + 1)
        .setPlan(plan);
    for (ConsensusMember member : cluster.consensus.getMembers()) {
      if (cluster.consensus.findLeader().equals(Optional.of(member.getId()))) {
        CompletableFuture<?> _ = member.appendCommand(batch.build().toByteArray());
      }
    }
  }

  private static void setVnodes(ActorGroup.Builder sinkTask, VnodeRange vnodes) {
    sinkTask.clearGeneration();
    for (int actor = 0; actor < sinkTask.getActorsCount(); actor++) {
      sinkTask
          .getActorsBuilder(actor)
          .setVnodes(VnodeRanges.toMessage(vnodes.getPart(actor, sinkTask.getActorsCount())));
    }
  }

  private Runnable promoteStandby() {
    StoreReplicas replicas = drawSink().getReplicas();
    replicas.promoteStandby();
    return replicas::stopFormerPrimary;
  }

  private Runnable promoteStandbyAfterOutage() {
    SimulatedSink sink = drawSink();
    sink.setMode(SimulatedSink.Mode.REFUSING);
    return () -> {
      sink.getReplicas().promoteStandby();
      sink.getReplicas().stopFormerPrimary();
      sink.setMode(SimulatedSink.Mode.UP);
    };
  }

  /** The fault is listed many times, so that most seeds repeat it. */
  List<Fault> listTemporaryRestores() {
    return Collections.nCopies(
        20,
        new Fault(
            "restore a backup, and then the later state",
            () -> drawSink().getReplicas().restoreBackupTemporarily(draws.drawMillis(200, 8000))));
  }

  private void restoreSink() {
    SimulatedSink sink = drawSink();
    sink.getReplicas().restoreBackup(/* withinRetention= */ draws.drawChance(0.8));
    if (sink.getReplicas().mayNeedOperator() && draws.drawChance(0.5)) {
      admin.rewindSink(sink);
    }
  }

  private Runnable restoreProgress() {
    StoreReplicas replicas = drawSink().getReplicas();
    replicas.restoreProgress();
    return replicas::finishRestore;
  }

  private Runnable toggleSink(BiConsumer<UpdateSinkRequest.Builder, Boolean> setting) {
    SimulatedSink sink = drawSink();
    admin.updateSink(sink, update -> setting.accept(update, true));
    return () -> admin.updateSink(sink, update -> setting.accept(update, false));
  }

  private Runnable toggleJob(BiConsumer<UpdateJobRequest.Builder, Boolean> setting) {
    SimulatedJob job = drawJob();
    admin.updateJob(job, update -> setting.accept(update, true));
    return () -> admin.updateJob(job, update -> setting.accept(update, false));
  }

  private Runnable drainNode() {
    SimulatedHost host =
        draws.drawChance(0.5)
            ? draws.drawElement(cluster.workers)
            : draws.drawElement(cluster.blobNodes);
    admin.setDraining(host, true);
    return () -> admin.setDraining(host, false);
  }

  private void addColumn() {
    ColumnMessage.Builder column =
        ColumnMessage.newBuilder().setName("added" + addedColumnCount++).setType("int64");
    admin.updateJob(drawJob(), update -> update.setAddedColumn(column));
  }

  private void addOrRemoveSink() {
    SimulatedJob job = drawJob();
    Request.Builder request = Request.newBuilder();
    if (job.getSinks().size() < MAX_SINK_COUNT && draws.drawChance(0.6)) {
      request.getAddSinkBuilder().setJobName(job.getName()).setSink(job.drawSink());
    } else {
      request
          .getRemoveSinkBuilder()
          .setJobName(job.getName())
          .setSinkName(draws.drawElement(job.getSinks()).getName())
          .setDiscardUndelivered(true);
    }
    admin.sendRequest(request);
  }

  private long drawReadLimit() {
    return draws.drawChance(0.3) ? 0 : draws.drawMagnitude(100, 20_000);
  }

  private int drawParallelism() {
    return draws.drawInt(1, SimulatedJob.MAX_PARALLELISM);
  }

  private SimulatedJob drawJob() {
    return draws.drawElement(world.getJobs());
  }

  private SimulatedSink drawSink() {
    return draws.drawElement(drawJob().getActiveSinks());
  }
}
