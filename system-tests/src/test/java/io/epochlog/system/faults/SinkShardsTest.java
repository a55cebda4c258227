package io.epochlog.system.faults;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("server")
class SinkShardsTest {
  /** The host 127.1 reaches the test's server, and is not spelled like a loopback address. */
  @Test
  void requiresVerifiedTlsOfRemoteHostByDefault() throws Exception {
    try (PostgresServer server = PostgresServer.startNew()) {
      String url = server.getUrl().replace("127.0.0.1", "127.1");
      assertThatThrownBy(
              () -> new SinkShards(List.of(url), PostgresServer.USER).executeSql("SELECT 1"))
          .hasMessageContaining("sslmode=verify-full");
      new SinkShards(List.of(url + "?sslmode=disable"), PostgresServer.USER).executeSql("SELECT 1");
    }
  }
}
