package io.epochlog.rpc.netty;

import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.config.ClusterConfig;
import io.netty.buffer.ByteBufAllocator;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The runtime of a real process. */
public final class NettyRuntime implements NodeRuntime {
  /** Creates a runtime whose connections use the cluster id and credentials of {@code cluster}. */
  @SuppressWarnings("UnusedVariable")
  public NettyRuntime(ClusterConfig cluster) {}

  @Override
  @SuppressWarnings("DoNotCallSuggester")
  public Endpoint createEndpoint(String name) {
    throw new UnsupportedOperationException("the transport is not implemented yet");
  }

  @Override
  public TaskExecutor createExecutor(String name, int threadCount) {
    return new PoolExecutor(name, threadCount, executor -> {});
  }

  @Override
  public RandomGenerator createRandom() {
    return new SplittableRandom();
  }

  @Override
  public ByteBufAllocator createAllocator() {
    return ByteBufAllocator.DEFAULT;
  }

  @Override
  public int getProcessorCount() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public void close() {}
}
