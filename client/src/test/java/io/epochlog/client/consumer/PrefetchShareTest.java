package io.epochlog.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrefetchShareTest {
  @Test
  void shareShrinksWhileAnotherReaderIsOpen() {
    List<Long> sizes = new ArrayList<>();
    try (PrefetchShare first = new PrefetchShare()) {
      first.setListener(sizes::add);
      try (PrefetchShare second = new PrefetchShare()) {
        second.setListener(sizes::add);
      }
    }

    long totalBytes = PrefetchShare.TOTAL_BYTES;
    assertThat(sizes).containsExactly(totalBytes, totalBytes / 2, totalBytes / 2, totalBytes);
  }
}
