package io.epochlog.client.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ConnectorOptionsTest {
  private final ConnectorOptions options = ConnectorOptions.create("example", Path.of("/jobs"));

  @Test
  void readsTypedValuesAfterRoundTrip() {
    ConnectorOptions copy =
        new ConnectorOptions(
            options
                .withOption("unit", "Seconds")
                .withOption("path", "../a.csv")
                .withOption("client.tls.mode", "on")
                .toSpec());
    assertThat(copy.getEnum("unit", TimeUnit.DAYS)).isEqualTo(TimeUnit.SECONDS);
    assertThat(copy.getPath("path")).isEqualTo(Path.of("/a.csv"));
    assertThat(copy.getMap("client")).isEqualTo(Map.of("tls.mode", "on"));
    copy.rejectUnknownKeys(List.of());
  }

  @Test
  void suggestsNearestKnownKey() {
    ConnectorOptions misspelled = options.withOption("tabel", "a");
    assertThatThrownBy(() -> misspelled.getString("table")).hasMessageContaining("\"tabel\"");
    assertThatThrownBy(() -> misspelled.rejectUnknownKeys(List.of("type")))
        .hasMessageContaining("did you mean \"table\"");
  }

  @Test
  void namesKeyOfWrongValue() {
    assertThatThrownBy(() -> options.withOption("count", "0").getLong("count", 1, 1, 9))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessage("count: expected 1 to 9, but got 0");
    assertThatThrownBy(() -> options.withOption("table", "a", "b").getString("table"))
        .hasMessageContaining("one value");
  }
}
