package io.epochlog.connector.flink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.config.Addresses;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client shares the address cache of its application's JVM, so the test starts another JVM. */
class AddressCacheTest {
  /** The cache lasts an hour instead of 30 s, so the result does not depend on timing. */
  @Test
  void resolvesTheNewAddressOfANode(@TempDir Path directory) throws Exception {
    Process application =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + directory.resolve("hosts"),
                "-Dsun.net.inetaddr.ttl=3600",
                "-cp",
                System.getProperty("java.class.path"),
                Application.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(application.getInputStream().readAllBytes(), UTF_8);

    assertThat(application.waitFor()).as(output).isZero();
    assertThat(output).contains("node/127.0.0.1:7000");
    ExpectedFailure.assertFailsWith(
        "to contain", () -> assertThat(output).contains("node/127.0.0.2:7000"));
  }

  /** Prints a node's address before and after its change, and opens no connection. */
  public static final class Application {
    private Application() {}

    public static void main(String[] arguments) throws IOException {
      ClusterConfig cluster = new ClusterConfig("cluster", List.of(), null);
      for (String address : List.of("127.0.0.1", "127.0.0.2")) {
        Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), address + " node\n");
        System.out.println(Addresses.resolveAddress("node:7000", cluster));
      }
    }
  }
}
