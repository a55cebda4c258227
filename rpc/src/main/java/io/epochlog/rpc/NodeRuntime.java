package io.epochlog.rpc;

import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.proto.NodeVersion;
import io.netty.buffer.ByteBufAllocator;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The threads, network and randomness of one process. Thread-safe. */
public interface NodeRuntime extends AutoCloseable {
  /** Creates an endpoint that shares no thread, connection or memory pool with any other. */
  Endpoint createEndpoint(String name);

  /** Creates an executor with at most {@code threadCount} threads. */
  TaskExecutor createExecutor(String name, int threadCount);

  /**
   * Creates an executor for work that no checkpoint waits for. Its threads have the lowest
   * priority, which HotSpot on Linux applies only with {@code -XX:ThreadPriorityPolicy=1}.
   */
  default TaskExecutor createBackgroundExecutor(String name, int threadCount) {
    return createExecutor(name, threadCount);
  }

  /** Creates an independent generator for use by one thread. */
  RandomGenerator createRandom();

  /** Creates a pool of buffers that no endpoint uses. */
  ByteBufAllocator createAllocator();

  /** Returns the number of processors that this process may use. */
  int getProcessorCount();

  /** Returns the names of this process's environment variables. A simulated one has none. */
  default Set<String> getVariableNames() {
    return Set.of();
  }

  /** Returns what this process advertises now: its release and its certificate. Thread-safe. */
  default NodeVersion describeNode() {
    return NodeVersions.CURRENT;
  }

  /** Closes every endpoint and executor. */
  @Override
  void close();
}
