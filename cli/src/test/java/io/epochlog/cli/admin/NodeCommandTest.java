package io.epochlog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.NodeStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeCommandTest {
  /** Each letter is the failure domain of a blob node. The draining node is in domain a. */
  @ParameterizedTest
  @CsvSource({"abb,false", "abc,false", "bcd,false", "ab,true", "bbc,true", "bbb,true"})
  void reportsADrainAsBlockedOnlyIfReplicasCannotKeepTheirSpread(
      String otherDomains, boolean isBlocked) {
    NodeStatus draining =
        NodeStatus.newBuilder().setRole("blob").setState("draining").setFailureDomain("a").build();
    GetStatusResponse.Builder status = GetStatusResponse.newBuilder().addNodes(draining);
    otherDomains
        .chars()
        .forEach(
            domain ->
                status.addNodes(
                    draining.toBuilder()
                        .setState("up")
                        .setFailureDomain(Character.toString(domain))));

    assertThat(NodeCommand.findBlockingCause(status.build(), draining).isPresent())
        .isEqualTo(isBlocked);
  }
}
