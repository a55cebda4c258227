package io.epochlog.simulation;

import io.epochlog.rpc.proto.Request;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The commands that change what a sink's check of key order allows. */
record KeyOrderFaults(World world, Administrator admin) {
  private static final int BARRIER_WEIGHT = 8;

  List<Fault> listFaults() {
    List<Fault> faults =
        new ArrayList<>(
            Collections.nCopies(
                BARRIER_WEIGHT, Fault.createInstant("add an order barrier", this::addBarrier)));
    faults.add(Fault.createInstant("accept the log's order", this::acceptOrder));
    return faults;
  }

  void addBarrier() {
    Request.Builder request = Request.newBuilder();
    request
        .getChangeJobBuilder()
        .getUpdateJobBuilder()
        .setOrderBarrier(true)
        .getSettingsBuilder()
        .setJobName(drawJob().getName());
    admin.sendRequest(request);
  }

  private void acceptOrder() {
    SimulatedJob job = drawJob();
    long epoch = job.getLog().getCommittedEpoch().value();
    admin.updateSink(
        world.getDraws().drawElement(job.getActiveSinks()),
        update -> update.setAcceptedOrderEpoch(epoch));
  }

  private SimulatedJob drawJob() {
    return world.getDraws().drawElement(world.getJobs());
  }
}
