package io.epochlog.worker.source;

import io.epochlog.client.memory.MemoryPool;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.TaskExecutor;
import java.time.Duration;
import java.util.List;

/**
 * Closes a job's source readers when they hold memory that another job waits for, as those of a job
 * at its backlog cap may do indefinitely. Confined to the writers' loop.
 */
final class ReaderEvictor implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final int INITIAL_CHECK_LIMIT = 3;
  private static final int MAX_CHECK_LIMIT = 48;

  private final GuardedLoop loop;
  private final MemoryPool.Account account;
  private final TaskExecutor executor;
  private final List<SourceActor> actors;
  private int blockingCheckCount;

  /** Doubles with each eviction, so that jobs which take turns finish even a slow fetch. */
  private int checkLimit = INITIAL_CHECK_LIMIT;

  ReaderEvictor(
      GuardedLoop loop, JobResources resources, String threadName, List<SourceActor> actors) {
    this.loop = loop;
    this.account = resources.sourceAccount();
    this.executor = resources.createExecutor(threadName, 1);
    this.actors = actors;
  }

  void scheduleCheck() {
    loop.schedule(CHECK_INTERVAL, this::checkAccount);
  }

  @Override
  public void close() {
    executor.close();
  }

  private void checkAccount() {
    blockingCheckCount = account.isBlockingOthers(CHECK_INTERVAL) ? blockingCheckCount + 1 : 0;
    if (blockingCheckCount < checkLimit) {
      scheduleCheck();
      return;
    }
    blockingCheckCount = 0;
    checkLimit = Math.min(2 * checkLimit, MAX_CHECK_LIMIT);
    executor.execute(
        () -> {
          actors.forEach(SourceActor::closeIdleReader);
          scheduleCheck();
        });
  }
}
