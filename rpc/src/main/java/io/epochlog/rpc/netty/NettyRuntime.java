package io.epochlog.rpc.netty;

import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.TlsFiles;
import io.epochlog.rpc.proto.NodeVersion;
import io.netty.buffer.ByteBufAllocator;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The runtime of a real process. Its threads are daemon threads. */
public final class NettyRuntime implements NodeRuntime {
  /** A process has at most two busy allocators, within 512 MiB of direct memory. */
  private static final long MAX_RETAINED_BUFFER_BYTES = 128L << 20;

  private final ClusterConfig cluster;
  private final TransportOptions options;
  private final @Nullable TlsContexts tls;
  private final SecureRandom seeds = new SecureRandom();
  private final Set<Endpoint> endpoints = ConcurrentHashMap.newKeySet();
  private final Set<RecyclingAllocator> endpointAllocators = ConcurrentHashMap.newKeySet();
  private final Set<TaskExecutor> executors = ConcurrentHashMap.newKeySet();

  /**
   * Creates a runtime whose connections use the cluster id and credentials of {@code cluster}.
   *
   * @throws io.epochlog.rpc.config.ConfigException if the credentials are unusable
   */
  public NettyRuntime(ClusterConfig cluster) {
    this(cluster, TransportOptions.DEFAULT);
  }

  /** Creates a runtime with other limits than the default ones. */
  public NettyRuntime(ClusterConfig cluster, TransportOptions options) {
    this.cluster = cluster;
    this.options = options;
    TlsFiles files = cluster.tls();
    this.tls =
        files == null
            ? null
            : new TlsContexts(files, cluster.clusterId(), options.nativeLibraries());
  }

  @Override
  public Endpoint createEndpoint(String name) {
    return createEndpoint(name, 0);
  }

  /**
   * Creates an endpoint for a server with many clients. Past a few connections, {@code
   * ioThreadCount} further threads do the socket and TLS work, each with its own memory budgets.
   * Handlers still run on the endpoint's loop.
   */
  public Endpoint createEndpoint(String name, int ioThreadCount) {
    RecyclingAllocator allocator = new RecyclingAllocator(MAX_RETAINED_BUFFER_BYTES);
    List<NettyEndpoint> ioEndpoints = new ArrayList<>();
    for (int i = 0; i < ioThreadCount; i++) {
      ioEndpoints.add(
          new NettyEndpoint(
              name + "-io", cluster, options, tls, allocator, List.of(), closed -> {}));
    }
    Endpoint endpoint =
        new NettyEndpoint(
            name,
            cluster,
            options,
            tls,
            allocator,
            ioEndpoints,
            closed -> {
              endpoints.remove(closed);
              endpointAllocators.remove(allocator);
              allocator.stopRecycling();
            });
    endpoints.add(endpoint);
    endpointAllocators.add(allocator);
    return endpoint;
  }

  /** Makes each open endpoint free its idle buffers while it has over {@code byteCount} bytes. */
  public void limitRetainedBytes(long byteCount) {
    endpointAllocators.forEach(allocator -> allocator.limitRetainedBytes(byteCount));
  }

  @Override
  public TaskExecutor createExecutor(String name, int threadCount) {
    return createPool(name, threadCount, Thread.NORM_PRIORITY);
  }

  @Override
  public TaskExecutor createBackgroundExecutor(String name, int threadCount) {
    return createPool(name, threadCount, Thread.MIN_PRIORITY);
  }

  private TaskExecutor createPool(String name, int threadCount, int priority) {
    TaskExecutor executor = new PoolExecutor(name, threadCount, priority, executors::remove);
    executors.add(executor);
    return executor;
  }

  @Override
  public RandomGenerator createRandom() {
    return new SplittableRandom(seeds.nextLong());
  }

  @Override
  public ByteBufAllocator createAllocator() {
    return new RecyclingAllocator(MAX_RETAINED_BUFFER_BYTES);
  }

  @Override
  public int getProcessorCount() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public NodeVersion describeNode() {
    return tls == null
        ? NodeVersions.CURRENT
        : NodeVersions.CURRENT.toBuilder().setCertificate(tls.describeCertificate()).build();
  }

  @Override
  public Set<String> getVariableNames() {
    return System.getenv().keySet();
  }

  @Override
  public void close() {
    endpoints.forEach(Endpoint::close);
    executors.forEach(TaskExecutor::close);
    if (tls != null) {
      tls.releaseContexts();
    }
  }
}
