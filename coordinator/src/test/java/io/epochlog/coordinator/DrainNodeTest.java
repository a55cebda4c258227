package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.DrainNodeRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.RemoveNodeRequest;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DrainNodeTest {
  private final ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);

  @Test
  void callsAWorkerUnknownOnlyAfterItHadTimeToFindTheNewLeader() {
    coordinator.restartLeadership();
    assertThatThrownBy(() -> setDraining("worker-9", true))
        .matches(
            failure -> RpcException.convertFailure(failure).getCode() == ErrorCode.UNAVAILABLE);

    coordinator.runFor(Duration.ofSeconds(2));
    assertThatThrownBy(() -> setDraining("worker-9", true))
        .matches(failure -> RpcException.convertFailure(failure).getCode() == ErrorCode.NOT_FOUND);
  }

  @Test
  void cancelsTheDrainOfAWorkerThatTheNewLeaderHasNotSeen() {
    setDraining("worker-1", true);
    coordinator.stopNode("worker-1");
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofSeconds(2));
    assertThat(coordinator.getStatus().getNodesList())
        .extracting(NodeStatus::getId)
        .contains("worker-1");

    setDraining("worker-1", false);
    assertThat(coordinator.getStatus().getNodesList())
        .anyMatch(node -> node.getId().equals("worker-1") && node.getState().equals("down"));

    coordinator.call(
        Request.newBuilder().setRemoveNode(RemoveNodeRequest.newBuilder().setNodeId("worker-1")));
    coordinator.restartLeadership();
    assertThat(coordinator.getStatus().getNodesList())
        .extracting(NodeStatus::getId)
        .doesNotContain("worker-1");
  }

  private void setDraining(String nodeId, boolean draining) {
    coordinator.call(
        Request.newBuilder()
            .setDrainNode(DrainNodeRequest.newBuilder().setNodeId(nodeId).setDraining(draining)));
  }
}
