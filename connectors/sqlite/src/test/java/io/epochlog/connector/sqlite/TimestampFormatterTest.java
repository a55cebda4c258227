package io.epochlog.connector.sqlite;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimestampFormatterTest {
  @Test
  void formatsAsTheStandardLibraryDoes() {
    DateTimeFormatter expectedFormat =
        new DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);
    TimestampFormatter formatter = new TimestampFormatter();
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 20_000; count++) {
      long micros = random.nextLong() >> random.nextInt(64);
      assertThat(formatter.formatTimestamp(micros))
          .isEqualTo(expectedFormat.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS)));
    }
  }
}
