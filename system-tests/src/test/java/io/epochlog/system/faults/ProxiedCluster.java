package io.epochlog.system.faults;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Node processes whose connections pass through a {@link FaultProxy}. */
record ProxiedCluster(LocalCluster cluster, FaultProxy proxy, Map<String, FaultControl> controls) {
  /** Starts the proxy and the nodes. The caller closes the proxy and {@code temporary}. */
  static ProxiedCluster startCluster(
      TemporaryCluster temporary,
      ImmutableMap<Role, Integer> nodeCounts,
      @Nullable Integer requestedBasePort,
      LocalClusterOptions options)
      throws IOException {
    List<String> nodeIds = new ArrayList<>();
    nodeCounts.forEach(
        (role, count) -> {
          IntStream.range(0, count).forEach(number -> nodeIds.add(role.getName() + "-" + number));
          options.setNodeCount(role, count).addJvmOptions(role, "-Djava.net.preferIPv4Stack=true");
        });
    Path directory = temporary.getDirectory();
    int basePort =
        requestedBasePort != null
            ? requestedBasePort
            : LocalPorts.findFreeRange(2 * nodeIds.size());
    options
        .setBasePort(basePort)
        .setEnvironmentVariable("LD_PRELOAD", FaultControl.compileLibrary(directory).toString());
    FaultProxy proxy = new FaultProxy(nodeIds);
    try {
      Map<String, FaultControl> controls = new HashMap<>();
      for (int index = 0; index < nodeIds.size(); index++) {
        FaultControl control = new FaultControl(directory.resolve("cluster/" + nodeIds.get(index)));
        control.setValue(FaultControl.Setting.SOURCE_INDEX, index);
        control.setValue(FaultControl.Setting.PROXY_PORT, proxy.getPort());
        controls.put(nodeIds.get(index), control);
        proxy.addDestination(basePort + 2 * index, nodeIds.get(index));
      }
      LocalCluster started = temporary.startCluster(options);
      for (LocalNode node : started.getNodes()) {
        int port = basePort + 2 * nodeIds.indexOf(node.getId().value());
        verify(node.readConfig().listenAddress().endsWith(":" + port), "port of %s", node.getId());
      }
      return new ProxiedCluster(started, proxy, controls);
    } catch (IOException | RuntimeException e) {
      proxy.close();
      throw e;
    }
  }

  FaultControl getControl(LocalNode node) {
    return requireNonNull(controls.get(node.getId().value()));
  }
}
