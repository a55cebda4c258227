package io.epochlog.simulation;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.fake.FakeNetwork;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.Observer;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An administrator drops a job or removes a sink, and then creates another of the same name, while
 * the network delays copies of the first command for seconds. The successor must remain until the
 * administrator removes it too.
 */
final class DelayedRemovals implements Observer {
  private static final String JOB_NAME = "temporary";
  private static final String SINK_NAME = "replaced";
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Each replacement is followed by this time without a command, in which copies arrive. */
  private static final Duration REPLACEMENT_INTERVAL = Duration.ofSeconds(3);

  private final World world;
  private final Draws draws;
  private final Administrator admin;

  /** The job and the sink whose creation has succeeded, until their removal is sent. */
  private @Nullable SimulatedJob expectedJob;

  private @Nullable String expectedSinkId;
  private boolean isRunning;
  private boolean isStopped;

  DelayedRemovals(World world, Administrator admin) {
    this.world = world;
    this.draws = world.getDraws();
    this.admin = admin;
  }

  Fault createFault() {
    return Fault.createInstant("delay drops and sink removals", this::startReplacement);
  }

  /** Returns the additional delay of {@code message}. */
  Duration drawDelay(FakeNetwork.Message message) {
    return !isStopped
            && !message.isReply()
            && (isDrop(message.request()) || isRemoval(message.request()))
            && draws.drawChance(0.5)
        ? draws.drawMillis(1000, 6000)
        : Duration.ZERO;
  }

  /** Sends no more commands, and allows the recovery to drop the job. */
  void stopCommands() {
    isStopped = true;
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (expectedJob == null || isStopped) {
      return;
    }
    LogState log = world.getMetadata().findLog(expectedJob.getLogId());
    if (log == null || (expectedSinkId != null && log.findSink(expectedSinkId) == null)) {
      world.recordViolation(
          "RemovalsSpareSuccessors: a delayed %s has removed a later object of the same name"
              .formatted(command.getBodyCase()));
    }
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    if (isStopped) {
      return;
    }
    if (isDrop(request) && expectedJob != null) {
      world.recordCoverage(Coverage.OVERTAKEN_DROP_ARRIVED);
    }
    if (isRemoval(request) && expectedSinkId != null) {
      world.recordCoverage(Coverage.OVERTAKEN_REMOVAL_ARRIVED);
    }
  }

  private static boolean isDrop(Request request) {
    return request.getDropJob().getJobName().equals(JOB_NAME);
  }

  private static boolean isRemoval(Request request) {
    return request.getRemoveSink().getJobName().equals(JOB_NAME);
  }

  private void startReplacement() {
    if (isRunning) {
      return;
    }
    isRunning = true;
    expectedSinkId = null;
    SimulatedJob job = expectedJob;
    Request.Builder removal = Request.newBuilder();
    if (job == null || draws.drawChance(0.4)) {
      expectedJob = null;
      removal.getDropJobBuilder().setJobName(JOB_NAME);
      repeatUntilSuccess(removal, this::submitJob);
    } else {
      removal.getRemoveSinkBuilder().setJobName(JOB_NAME).setSinkName(SINK_NAME);
      repeatUntilSuccess(removal, () -> addSink(job));
    }
  }

  /** The job has no source and no engine, and thus no rows. */
  private void submitJob() {
    SimulatedJob job = new SimulatedJob(world, JOB_NAME);
    world.addTemporaryJob(job);
    SubmitJobRequest.Builder submission = job.drawSubmission().toBuilder().clearSplitIds();
    submission.getJobBuilder().clearSource().clearMaxBarrierWaitMs();
    repeatUntilSuccess(
        Request.newBuilder().setSubmitJob(submission),
        () -> {
          expectedJob = job;
          addSink(job);
        });
  }

  private void addSink(SimulatedJob job) {
    NewSink.Builder sink = job.drawSink().toBuilder();
    sink.getSpecBuilder().setName(SINK_NAME);
    Request.Builder request = Request.newBuilder();
    request.getAddSinkBuilder().setJobName(JOB_NAME).setSink(sink);
    repeatUntilSuccess(
        request,
        () -> {
          expectedSinkId = sink.getSinkId();
          world.getCluster().schedule(REPLACEMENT_INTERVAL, () -> isRunning = false);
        });
  }

  /** The absence of the object counts as the success of its removal. */
  private void repeatUntilSuccess(Request.Builder request, Runnable onSuccess) {
    if (isStopped) {
      return;
    }
    admin
        .sendRequest(request)
        .whenComplete(
            (_, failure) -> {
              if (failure == null
                  || RpcException.convertFailure(failure).getCode() == ErrorCode.NOT_FOUND) {
                onSuccess.run();
              } else {
                world
                    .getCluster()
                    .schedule(RETRY_DELAY, () -> repeatUntilSuccess(request, onSuccess));
              }
            });
  }
}
