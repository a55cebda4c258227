package io.epochlog.rpc.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class PoolExecutorTest {
  private final PoolExecutor executor =
      new PoolExecutor("test", 3, Thread.NORM_PRIORITY, closed -> {});

  @Test
  void runsAtMostThreadCountTasksAtOnceAndFinishesQueuedOnesAfterClose() throws Exception {
    Semaphore started = new Semaphore(0);
    CountDownLatch proceed = new CountDownLatch(1);
    for (int index = 0; index < 5; index++) {
      executor.execute(
          () -> {
            started.release();
            Uninterruptibles.awaitUninterruptibly(proceed);
          });
    }
    assertThat(started.tryAcquire(3, 30, SECONDS)).isTrue();
    assertThat(started.availablePermits()).isZero();

    executor.close();
    proceed.countDown();

    assertThat(started.tryAcquire(2, 30, SECONDS)).isTrue();
  }

  @Test
  void losesNoWakeUpWhileThreadsBecomeIdle() throws Exception {
    Semaphore finished = new Semaphore(0);
    for (int round = 0; round < 2000; round++) {
      int taskCount = 1 + round % 5;
      for (int index = 0; index < taskCount; index++) {
        executor.execute(finished::release);
      }
      assertThat(finished.tryAcquire(taskCount, 30, SECONDS)).isTrue();
    }
    executor.close();
  }
}
