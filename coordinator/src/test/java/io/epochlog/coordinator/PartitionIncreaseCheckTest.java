package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.epochlog.rpc.proto.ConnectorOption;
import io.epochlog.rpc.proto.JobUpdate;
import io.epochlog.rpc.proto.Request;
import org.junit.jupiter.api.Test;

class PartitionIncreaseCheckTest {
  @Test
  void refusesOnlyAnIncreaseByAnEarlierClient() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);
    Request.Builder request = Request.newBuilder();
    JobUpdate.Builder update = request.getChangeJobBuilder().getUpdateJobBuilder();
    update.getSettingsBuilder().setJobName("job");
    update.getSourceBuilder().getConnectorBuilder().setType("kafka");
    int splitCount = coordinator.getState().getJob("job").getSplits().getSplitCount();
    for (int index = 0; index < splitCount; index++) {
      update.addCheckedOffsets(ByteString.EMPTY);
    }
    coordinator.call(request);
    update
        .getSourceBuilder()
        .getConnectorBuilder()
        .addOptions(ConnectorOption.newBuilder().setKey("partitions").addValues("8"));

    assertThatThrownBy(() -> coordinator.call(request)).hasMessageContaining("release 0.6.0");
    update.setComparesUnconfirmedRecords(true);
    coordinator.call(request);
    assertThat(coordinator.getState().getJob("job").getSpec().getSource())
        .isEqualTo(update.getSource());
  }
}
