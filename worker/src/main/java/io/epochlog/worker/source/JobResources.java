package io.epochlog.worker.source;

import io.epochlog.client.isolation.ConnectorThreads;
import io.epochlog.client.memory.MemoryPool;
import io.epochlog.rpc.NodeRuntime;

/**
 * One job's access to the threads and memory of the write side. It outlives generations, so that
 * what their hung calls hold still counts against the job.
 */
record JobResources(
    String logId,
    NodeRuntime runtime,
    ConnectorThreads threads,
    MemoryPool.Account sourceAccount,
    MemoryPool.Account pollAccount) {
  ConnectorThreads.WatchedExecutor createExecutor(String name, int threadCount) {
    return threads.watchExecutor(logId, runtime.createExecutor(name, threadCount));
  }

  void closeAccounts() {
    sourceAccount.close();
    pollAccount.close();
  }
}
