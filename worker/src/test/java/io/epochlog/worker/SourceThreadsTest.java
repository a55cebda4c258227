package io.epochlog.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.fake.FakeCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class SourceThreadsTest {
  private final FakeCluster cluster = new FakeCluster(1);
  private final SourceThreads sourceThreads =
      new SourceThreads(cluster.createNode("worker").createEndpoint("writer").getLoop());
  private final List<Thread> threads = new ArrayList<>();
  private final Semaphore startedCalls = new Semaphore(0);
  private final Semaphore sourceReplies = new Semaphore(0);

  @Test
  void interruptsCallOnlyAfterItsGenerationHasEnded() throws InterruptedException {
    TaskExecutor executor = startCall(this::waitInterruptibly);
    cluster.runFor(SourceThreads.INTERRUPT_DELAY.multipliedBy(2));
    executor.close();
    cluster.runFor(SourceThreads.INTERRUPT_DELAY.dividedBy(2));
    assertThat(threads).allMatch(thread -> thread.isAlive() && !thread.isInterrupted());

    cluster.runFor(SourceThreads.INTERRUPT_DELAY);

    assertThreadsEnd();
  }

  @Test
  void refusesOnlyTheJobWhoseCallsIgnoreInterruptsUntilTheyReturn() throws InterruptedException {
    for (int count = 0; count < SourceThreads.MAX_STUCK_CALLS_PER_JOB; count++) {
      sourceThreads.checkStuckCalls("stuck-log");
      startCall(sourceReplies::acquireUninterruptibly).close();
      cluster.runFor(SourceThreads.INTERRUPT_DELAY.multipliedBy(2));
    }

    assertThatThrownBy(() -> sourceThreads.checkStuckCalls("stuck-log"))
        .hasMessageContaining("16 earlier calls");
    sourceThreads.checkStuckCalls("other-log");
    sourceReplies.release(threads.size());
    assertThreadsEnd();
    sourceThreads.checkStuckCalls("stuck-log");
  }

  private TaskExecutor startCall(Runnable call) throws InterruptedException {
    TaskExecutor executor = sourceThreads.watchExecutor("stuck-log", new ThreadPerTaskExecutor());
    executor.execute(
        () -> {
          startedCalls.release();
          call.run();
        });
    assertThat(startedCalls.tryAcquire(30, SECONDS)).isTrue();
    return executor;
  }

  private void waitInterruptibly() {
    try {
      sourceReplies.acquire();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void assertThreadsEnd() throws InterruptedException {
    for (Thread thread : threads) {
      assertThat(thread.join(Duration.ofSeconds(30))).isTrue();
    }
  }

  private final class ThreadPerTaskExecutor implements TaskExecutor {
    @Override
    public void execute(Runnable task) {
      threads.add(Thread.ofPlatform().daemon().start(task));
    }

    @Override
    public void close() {}
  }
}
