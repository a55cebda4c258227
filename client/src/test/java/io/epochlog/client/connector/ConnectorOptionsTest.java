package io.epochlog.client.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.feature.FeatureLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  void readsASecretFileAtEachUse(@TempDir Path directory) throws IOException {
    ConnectorOptions options =
        ConnectorOptions.create("postgres", directory)
            .withOption("password_file", "password")
            .withOption("secrets_file.key", "key");
    SecretVariable password = options.findSecretVariable("password_env").orElseThrow();
    assertThat(password.findValue()).isEmpty();
    assertThat(password.describeMissingValue()).contains("password_file", "does not exist");

    Files.writeString(directory.resolve("password"), "first\n");
    assertThat(password.findValue()).hasValue("first");
    Files.writeString(directory.resolve("password"), "second\r\n");
    assertThat(password.redactValue("sent first")).isEqualTo("sent $password_file");
    assertThat(password.findValue()).hasValue("second");
    Files.writeString(directory.resolve("key"), "line 1\nline 2\n");
    assertThat(options.getSecretVariables("secrets_env"))
        .hasEntrySatisfying("key", key -> assertThat(key.findValue()).hasValue("line 1\nline 2"));
    options.rejectUnknownKeys(List.of());
  }

  @Test
  void refusesASecretFileBesideItsVariableOrBelowItsFeatureLevel(@TempDir Path directory) {
    ConnectorOptions options =
        ConnectorOptions.create("postgres", directory).withOption("password_file", "password");

    assertThatThrownBy(
            () -> options.withOption("password_env", "PATH").findSecretVariable("password_env"))
        .hasMessage("set only one of password_env and password_file");
    assertThatThrownBy(
            () -> options.withFeatureLevel(FeatureLevel.V0_5).findSecretVariable("password_env"))
        .hasMessageContaining("password_file needs feature level 0.6");
  }
}
