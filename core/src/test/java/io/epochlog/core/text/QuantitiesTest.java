package io.epochlog.core.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class QuantitiesTest {
  @ParameterizedTest
  @CsvSource({"0,0", "250ms,250", "1.5S,1500", "2 minutes,120000", "1h30m,5400000"})
  void parsesDuration(String text, long expectedMillis) {
    assertThat(Quantities.parseDuration(text).toMillis()).isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "5", "-1s", "1 week", "1s!", "99999999999d"})
  void refusesDuration(String text) {
    assertThatThrownBy(() -> Quantities.parseDuration(text))
        .hasMessageContaining("\"" + text + "\"");
  }

  @ParameterizedTest
  @CsvSource({"512,512", "50 MB,50000000", "1.5gib,1610612736"})
  void parsesByteSize(String text, long expectedBytes) {
    assertThat(Quantities.parseByteSize(text)).isEqualTo(expectedBytes);
  }

  @Test
  void parsesGroupedIntegerButNoDecimalComma() {
    assertThat(Quantities.parseLong("2_000")).isEqualTo(Quantities.parseLong("2,000"));
    assertThatThrownBy(() -> Quantities.parseLong("2,5")).hasMessageContaining("an integer");
  }
}
