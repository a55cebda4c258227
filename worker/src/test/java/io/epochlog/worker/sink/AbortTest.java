package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class AbortTest extends SinkTaskFixture {
  @Test
  void abortsTheConnectionThatATaskHasOpenedSinceTheRequest() {
    sink.canReadProgress = false;
    SinkTaskController reader = startSinkTask();
    sink.onProgressRead =
        () -> {
          reader.closeSinkTask();
          sink.hanging = true;
        };
    assertThat(cluster.runUntil(() -> sink.hanging, Duration.ofMinutes(1))).isTrue();

    cluster.runFor(Duration.ofMillis(100));

    assertThat(sink.openConnectionCount).isZero();
  }
}
