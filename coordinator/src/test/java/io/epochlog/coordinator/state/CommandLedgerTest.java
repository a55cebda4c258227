package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.rpc.proto.CommandIdentity;
import io.epochlog.rpc.proto.DropJobRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CommandLedgerTest extends StateMachineFixture {
  private long lastCommandId;

  @Test
  void ignoresACopyOfAnAppliedCommandAfterASnapshot() throws IOException {
    Command.Builder first = createRetentionUpdate(0);
    applyCommand(first);
    applyCommand(createRetentionUpdate(36_000));
    machine.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));

    applyCommand(first);

    assertThat(getLog().getSpec().getRetentionMs()).isEqualTo(36_000);
  }

  @Test
  void refusesADelayedDropOfALaterJobWithTheSameName() {
    Command.Builder submission = createSubmission();
    Command.Builder delayed = createDrop(true);
    applyCommand(createDrop(true));
    applyCommand(addIdentity(submission));

    assertRefused(delayed, "has had 2 administrative commands; expected 0");
    assertThat(machine.getState().getLogs()).hasSize(1);
  }

  @Test
  void neverAppliesACopyOfARefusedCommand() {
    commitEpoch();
    Command.Builder drop = createDrop(false);
    assertRefused(drop, "10 undelivered rows");
    truncateToHead(SINK_ID);

    assertRefused(drop, "has had 1 administrative commands");
  }

  @Test
  void refusesASubmissionThatWasCheckedBeforeADrop() {
    Command.Builder submission = createSubmission();
    applyCommand(createDrop(true));

    assertRefused(
        addIdentity(
            submission
                .clone()
                .setChangeJob(submission.getChangeJob().toBuilder().setCheckedCommandCount(0))),
        "command 1 has changed the job catalog");
  }

  @Test
  void appliesACheckedChangeAfterACommandThatLeavesTheCatalog() {
    Command.Builder submission = createSubmission();
    submission
        .getChangeJobBuilder()
        .setCheckedCommandCount(0)
        .getSubmitJobBuilder()
        .getJobBuilder()
        .setName("other");
    applyCommand(createRetentionUpdate(0));

    applyCommand(addIdentity(submission));

    assertThat(machine.getState().getLogs()).hasSize(2);
  }

  private Command.Builder createSubmission() {
    Command.Builder command = Command.newBuilder();
    command
        .getChangeJobBuilder()
        .setExpectedVersion(0)
        .getSubmitJobBuilder()
        .setLogId(new UUID(1, 1).toString())
        .setJob(getLog().getSpec())
        .addSplitIds("split")
        .addSinks(createSink(SECOND_SINK_ID));
    return command;
  }

  private Command.Builder createDrop(boolean discardUndelivered) {
    return addIdentity(
        Command.newBuilder()
            .setDropJob(
                DropJobRequest.newBuilder()
                    .setJobName("job")
                    .setDiscardUndelivered(discardUndelivered)));
  }

  private Command.Builder createRetentionUpdate(long retentionMillis) {
    return addIdentity(
        Command.newBuilder()
            .setUpdateJob(
                UpdateJobRequest.newBuilder().setJobName("job").setRetentionMs(retentionMillis)));
  }

  private Command.Builder addIdentity(Command.Builder command) {
    return command.setIdentity(
        CommandIdentity.newBuilder()
            .setCommandId(++lastCommandId)
            .setObservedCommandCount(machine.getState().getLedger().getCommandCount()));
  }
}
