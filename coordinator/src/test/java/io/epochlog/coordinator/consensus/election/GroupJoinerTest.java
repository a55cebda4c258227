package io.epochlog.coordinator.consensus.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupJoinerTest {
  @Test
  void advisesNoEmptyDiskIfAPeerRunsAnotherRelease() {
    RpcException outage = new RpcException(ErrorCode.UNAVAILABLE, "connection refused");
    RpcException refusal =
        new RpcException(ErrorCode.PERMISSION_DENIED, "c1 runs an earlier release");
    Path file = Path.of("force-join");

    assertThat(GroupJoiner.explainWait("no answer", List.of(outage), file)).contains("empty disk");
    assertThat(GroupJoiner.explainWait("no answer", List.of(outage, refusal), file))
        .contains("earlier release")
        .doesNotContain("empty disk", "force-join");
  }
}
