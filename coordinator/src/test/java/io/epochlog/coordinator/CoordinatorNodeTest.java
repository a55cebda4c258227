package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.GetStatusRequest;
import io.epochlog.rpc.proto.RaftRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.tls.CertificateAuthority;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorNodeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path root;
  private final List<CoordinatorNode> nodes = new ArrayList<>();
  private CertificateAuthority authority;
  private ClusterConfig cluster;

  @BeforeEach
  void startNodes() throws IOException {
    authority = CertificateAuthority.openOrCreate(root.resolve("authority"), "test");
    List<CoordinatorAddress> addresses = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      String address = LocalPorts.findFreeAddress();
      addresses.add(new CoordinatorAddress(new NodeId("coordinator-" + index), address));
    }
    cluster = new ClusterConfig("test", addresses, null);
    for (CoordinatorAddress member : addresses) {
      String name = member.id().value();
      String address = member.rpcAddress();
      ClusterConfig credentials = issueCredentials(name, Role.COORDINATOR);
      nodes.add(
          CoordinatorNode.start(
              new NodeConfig(
                  member.id(), name, address, address, root.resolve(name), null, credentials)));
    }
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(CoordinatorNode::close);
  }

  private ClusterConfig issueCredentials(String name, Role role) throws IOException {
    return cluster.withTls(authority.issueCredentials(root.resolve(name + "-tls"), name, role));
  }

  @Test
  void servesClientsOverTlsAndRefusesTheirRaftRequests() throws IOException {
    try (NodeRuntime runtime = new NettyRuntime(issueCredentials("admin", Role.ADMINISTRATOR))) {
      Endpoint endpoint = runtime.createEndpoint("admin");
      CoordinatorClient client = new CoordinatorClient(endpoint, cluster, runtime.createRandom());
      Function<Request.Builder, Response> call =
          request ->
              CompletableFuture.supplyAsync(
                      () -> client.call(request.build(), TIMEOUT), endpoint.getLoop())
                  .thenCompose(Function.identity())
                  .join();

      Response status =
          call.apply(Request.newBuilder().setGetStatus(GetStatusRequest.getDefaultInstance()));
      assertThat(status.hasGetStatus()).isTrue();
      assertThatThrownBy(
              () -> call.apply(Request.newBuilder().setRaft(RaftRequest.getDefaultInstance())))
          .hasMessageContaining("may not send RAFT");
    }
  }
}
