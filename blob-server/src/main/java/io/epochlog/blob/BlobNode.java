package io.epochlog.blob;

import io.epochlog.blob.disk.FileBlobDisk;
import io.epochlog.core.storage.DataDirectory;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.NodeStatus;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A blob server on real sockets and files. */
public final class BlobNode implements AutoCloseable {
  private static final long STOP_TIMEOUT_SECONDS = 3;

  private final DataDirectory directory;
  private final NodeRuntime runtime;
  private final BlobServer server;
  private boolean closed;

  private BlobNode(DataDirectory directory, NodeRuntime runtime, BlobServer server) {
    this.directory = directory;
    this.runtime = runtime;
    this.server = server;
  }

  /** Starts a node with the default options, and returns once it listens. */
  public static BlobNode start(NodeConfig config) throws IOException {
    return start(config, BlobServerOptions.DEFAULTS);
  }

  /** Starts a node, and returns once it listens. */
  public static BlobNode start(NodeConfig config, BlobServerOptions options) throws IOException {
    DataDirectory directory =
        DataDirectory.open(config.dataDirectory(), config.cluster().clusterId(), config.nodeId());
    NodeRuntime runtime = null;
    try {
      runtime = new NettyRuntime(config.cluster());
      FileBlobDisk disk = new FileBlobDisk(directory, true);
      return new BlobNode(directory, runtime, BlobServer.start(runtime, config, disk, options));
    } catch (IOException | RuntimeException failure) {
      if (runtime != null) {
        runtime.close();
      }
      directory.close();
      throw failure;
    }
  }

  /** See {@link BlobServer#describeNode}. */
  public CompletableFuture<NodeStatus> describeNode() {
    return server.describeNode();
  }

  /** Closes the files and connections, and unlocks the data directory. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (directory;
        runtime) {
      // Everything acknowledged is durable already, so a stuck disk need not delay the exit.
      server.stop().completeOnTimeout(null, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }
  }
}
