package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TableAdoption;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableAdoptionTest extends StateMachineFixture {
  private static final TableAdoption REPLAY_PERMIT =
      TableAdoption.newBuilder().setReplayPermitCount(1).build();

  @Override
  FeatureLevel getInitialFeatureLevel() {
    return FeatureLevel.V0_3;
  }

  @Test
  void ignoresAStatementBelowItsFeatureLevel() {
    adoptTable(REPLAY_PERMIT);

    assertThat(getSink().getAdoption()).isEqualTo(TableAdoption.getDefaultInstance());
  }

  @Test
  void countsTheStatementsInItsSnapshot() throws IOException {
    raiseFeatureLevel(FeatureLevel.V0_4);
    TableAdoption choice =
        TableAdoption.newBuilder().setKeyTableChoiceCount(1).setKeyTable("keys").build();

    List.of(REPLAY_PERMIT, choice, REPLAY_PERMIT).forEach(this::adoptTable);
    machine.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));

    assertThat(getSink().getAdoption())
        .isEqualTo(choice.toBuilder().setReplayPermitCount(2).build());
  }

  private void adoptTable(TableAdoption adoption) {
    SinkSpec spec = getSink().getSpec();
    applyCommand(
        Command.newBuilder()
            .setChangeJob(
                ChangeJobRequest.newBuilder()
                    .setAdoption(adoption)
                    .setUpdateSink(
                        UpdateSinkRequest.newBuilder()
                            .setJobName("job")
                            .setSinkName(spec.getName())
                            .setSpec(spec))));
  }
}
