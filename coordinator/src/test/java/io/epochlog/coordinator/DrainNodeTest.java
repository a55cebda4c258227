package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.DrainNodeRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DrainNodeTest {
  private final ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);

  @Test
  void callsAWorkerUnknownOnlyAfterItHadTimeToFindTheNewLeader() {
    coordinator.stopNode("worker-1");
    coordinator.restartLeadership();
    assertThatThrownBy(() -> setDraining(true))
        .matches(
            failure -> RpcException.convertFailure(failure).getCode() == ErrorCode.UNAVAILABLE);

    coordinator.runFor(Duration.ofSeconds(2));
    assertThatThrownBy(() -> setDraining(true))
        .matches(failure -> RpcException.convertFailure(failure).getCode() == ErrorCode.NOT_FOUND);
  }

  @Test
  void cancelsTheDrainOfAWorkerThatTheNewLeaderHasNotSeen() {
    setDraining(true);
    coordinator.stopNode("worker-1");
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofSeconds(2));
    assertThat(coordinator.getStatus().getNodesList())
        .extracting(NodeStatus::getId)
        .contains("worker-1");

    setDraining(false);
    assertThat(coordinator.getStatus().getNodesList())
        .extracting(NodeStatus::getId)
        .doesNotContain("worker-1");
  }

  private void setDraining(boolean draining) {
    coordinator.call(
        Request.newBuilder()
            .setDrainNode(
                DrainNodeRequest.newBuilder().setNodeId("worker-1").setDraining(draining)));
  }
}
