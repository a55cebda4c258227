package io.epochlog.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.row.KeyHasher;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyLocationsTest {
  @ParameterizedTest
  @CsvSource({"1000, true", "1000, false", "1000000, true", "1000000, false"})
  void findsOnlyAKeyOfTwoPartitionsInMemoryOrSpilled(int maxKeyCount, boolean movesKey)
      throws IOException {
    try (KeyLocations keys = new KeyLocations(maxKeyCount)) {
      for (int offset = 0; offset < 100_000; offset++) {
        int key = offset % 50_000;
        keys.addRecord(KeyHasher.mixBits(key), key % 7, offset);
      }
      keys.addRecord(KeyHasher.mixBits(8), movesKey ? 0 : 1, 100_000);

      assertThat(keys.findConflict())
          .isEqualTo(
              Optional.of(
                      new KeyLocations.Conflict(
                          new KeyLocations.Location(0, 100_000), new KeyLocations.Location(1, 8)))
                  .filter(_ -> movesKey));
    }
  }
}
