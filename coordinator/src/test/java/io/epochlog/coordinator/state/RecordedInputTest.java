package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.GetJobCatalogRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a job of feature level 0.4 and its sink record of their input from level 0.5 on. */
class RecordedInputTest extends StateMachineFixture {
  @Override
  FeatureLevel getInitialFeatureLevel() {
    return FeatureLevel.V0_4;
  }

  @Test
  void limitsExemptionsToTheInputAtTheFinalizationOrTheLastPermit() throws IOException {
    addSplit("second", /* permitCount= */ 1);
    assertThat(getSink().findExemptInput()).isEmpty();

    raiseFeatureLevel(FeatureLevel.V0_5);
    addSplit("third", /* permitCount= */ 0);
    assertThat(getExemptSplitCount()).isEqualTo(2);

    addSplit("fourth", /* permitCount= */ 1);
    addSplit("fifth", /* permitCount= */ 0);
    machine.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));
    assertThat(getExemptSplitCount()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsTheFirstEncryptedGeneration(boolean addsKeyBeforeFinalization) {
    long plaintextGeneration = getLog().getWriters().getGeneration().value();
    if (addsKeyBeforeFinalization) {
      updateKey();
      assertThat(getFirstEncryptedGeneration()).isZero();
    }
    raiseFeatureLevel(FeatureLevel.V0_5);
    updateKey();
    startWriters();
    long encryptedGeneration = getLog().getWriters().getGeneration().value();

    updateKey();

    assertThat(getFirstEncryptedGeneration())
        .isBetween(plaintextGeneration + 1, encryptedGeneration);
  }

  private int getExemptSplitCount() {
    return machine
        .getState()
        .describeJobs(GetJobCatalogRequest.newBuilder().setLogId(LOG_ID).build())
        .getJobs(0)
        .getTargets(0)
        .getExemptInput()
        .getSplitCount();
  }

  private long getFirstEncryptedGeneration() {
    return getLog().getSpec().getEncryption().getFirstEncryptedGeneration();
  }

  private void addSplit(String splitId, int permitCount) {
    ChangeJobRequest.Builder change = ChangeJobRequest.newBuilder();
    change.getUpdateJobBuilder().addAddedSplitIds(splitId);
    change.getAdoptionBuilder().setReplayPermitCount(permitCount);
    applyUpdate(change);
  }

  private void updateKey() {
    ChangeJobRequest.Builder change = ChangeJobRequest.newBuilder();
    change.getUpdateJobBuilder().getEncryptionBuilder().setKeyFile("/keys");
    applyUpdate(change);
  }

  private void applyUpdate(ChangeJobRequest.Builder change) {
    change.getUpdateJobBuilder().getSettingsBuilder().setJobName("job");
    applyCommand(Command.newBuilder().setChangeJob(change));
  }
}
