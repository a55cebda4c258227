package io.epochlog.benchmarks.headroom;

import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.netty.NettyRuntime;
import java.time.Duration;

/** Starts lightweight nodes in this process. Their threads are daemons, and end with it. */
final class LightNodes {
  static final String ID_PREFIX = "light-";

  /** At this unusual checkpoint interval a writer closes a blob with each segment. */
  static final Duration FILL_INTERVAL = Duration.ofMillis(333);

  private LightNodes() {}

  /** Starts blob nodes on consecutive ports from {@code firstPort}. */
  static void startBlobNodes(
      ClusterConfig credentials, int count, String host, String listenHost, int firstPort) {
    NodeRuntime runtime = new NettyRuntime(credentials);
    for (int i = 0; i < count; i++) {
      String nodeId = ID_PREFIX + "blob-" + host + "-" + i;
      int port = firstPort + i;
      new LightBlobNode(new PollingClient(runtime, credentials, nodeId), nodeId, host + ":" + port)
          .start(listenHost + ":" + port);
    }
  }

  /** Starts workers, whose sinks are down if {@code load} has a backlog. */
  static void startWorkers(ClusterConfig credentials, String host, LoadOptions load) {
    NodeRuntime runtime = new NettyRuntime(credentials);
    BlobLengthSender lengthSender = new BlobLengthSender(runtime.createEndpoint("blob-lengths"));
    lengthSender.start();
    for (int i = 0; i < load.workerCount; i++) {
      String nodeId = ID_PREFIX + "worker-" + host + "-" + i;
      new LightWorker(
              new PollingClient(runtime, credentials, nodeId), nodeId, load.maxReportDelayMillis)
          .start(lengthSender, load.backlog.isZero());
    }
  }
}
