package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.ProbeLoad;
import io.epochlog.rpc.proto.Replica;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The examination of a worker whose sink task cannot read a blob. */
class UnreadableBlobProbeTest {
  private static final List<String> NODE_IDS = List.of("blob-0", "blob-1", "blob-2", "blob-3");

  @ParameterizedTest
  @ValueSource(strings = {"blob-0", "blob-1", "blob-2", "blob-3"})
  void probesTheReplicasThatTheSinkTaskCannotRead(String otherNodeId) {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);
    List<String> replicaIds = NODE_IDS.stream().filter(id -> !id.equals(otherNodeId)).toList();
    coordinator.failSinkTasks(
        replicaIds.stream()
            .map(id -> id + ": TIMEOUT (no reply)")
            .collect(Collectors.joining("; ", "cannot read blob 1: ", "")));
    coordinator.runFor(Duration.ofSeconds(3));

    String workerId = coordinator.getJob().getSinks(0).getLastError().substring(0, 8);
    ProbeLoad load = coordinator.getAssignments(workerId).getProbe().getLoad();
    assertThat(load.getBlobNodesList())
        .extracting(Replica::getNodeId)
        .containsExactlyInAnyOrderElementsOf(replicaIds);
  }
}
