package io.epochlog.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BatchSizerTest {
  @Test
  void revertsOnlyTheFirstFailureBeforeAnOutage() {
    BatchSizer sizer = new BatchSizer(64, Duration.ofSeconds(1));
    sizer.recordFailure(64, 1);
    sizer.recordOutage();
    assertThat(sizer.getLimit()).isEqualTo(64);
    sizer.recordFailure(64, 1);
    sizer.recordOutage();
    assertThat(sizer.getLimit()).isEqualTo(16);
  }
}
