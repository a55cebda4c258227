package io.epochlog.coordinator.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.netty.NettyRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A TLS handshake exceeds a small MTU, so every connection between members needs the fallback. */
final class SegmentFallbackTest {
  private final Map<String, Boolean> hasFallbackByEndpointName = new ConcurrentHashMap<>();

  @Test
  void coversEveryEndpointExceptTheOneThatDetectsDroppedPackets(@TempDir Path directory)
      throws IOException {
    NodeId id = new NodeId("c0");
    try (NodeRuntime netty = new NettyRuntime(new ClusterConfig("test", List.of(), null))) {
      NodeRuntime runtime =
          Reflection.newProxy(
              NodeRuntime.class,
              (_, method, arguments) -> {
                Object result = method.invoke(netty, arguments);
                return result instanceof Endpoint endpoint
                    ? observeEndpoint((String) arguments[0], endpoint)
                    : result;
              });
      Endpoint endpoint = runtime.createEndpoint("coordinator");

      new RatisLog(id, Map.of(id, "127.0.0.1:1"), directory, runtime, endpoint, RaftCluster.OPTIONS)
          .close();
    }

    assertThat(hasFallbackByEndpointName)
        .isEqualTo(
            Map.of(
                "coordinator",
                true,
                "raft",
                true,
                "raft-reports",
                true,
                "raft-padded-reports",
                false));
  }

  private Endpoint observeEndpoint(String name, Endpoint endpoint) {
    hasFallbackByEndpointName.put(name, false);
    return Reflection.newProxy(
        Endpoint.class,
        (_, method, arguments) -> {
          if (method.getName().equals("enableSmallSegmentFallback")) {
            hasFallbackByEndpointName.put(name, true);
          }
          return method.invoke(endpoint, arguments);
        });
  }
}
