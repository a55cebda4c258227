package io.epochlog.connector.iceberg;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.rpc.config.LocalPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.aws.s3.S3FileIO;

/** A SeaweedFS process with one S3 bucket, on free loopback ports and without telemetry. */
final class SeaweedServer implements AutoCloseable {
  static final String BUCKET = "lake";
  static final String SECRET_VARIABLE = "TEST_S3_SECRET_KEY";
  static final String SECRET_PROPERTY = "s3.secret-access-key";
  private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

  private final int port = LocalPorts.findFreeRange(2 * SERVICES.size());
  private final String secretKey = requireNonNull(System.getenv(SECRET_VARIABLE));
  private final Path logFile;
  private final Process process;

  SeaweedServer(Path directory) throws IOException {
    logFile = directory.resolve("weed.log");
    Path identities =
        Files.writeString(
            directory.resolve("s3.json"),
            """
        {"identities": [{"name": "loader", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "loader", "secretKey": "%s"}]}]}
        """
                .formatted(secretKey));
    Path installed = Path.of(System.getProperty("user.home"), ".cache/epochlog/seaweedfs/bin/weed");
    List<String> command =
        new ArrayList<>(
            List.of(
                Files.isExecutable(installed) ? installed.toString() : "weed",
                "-logtostderr=true",
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=16",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.port.iceberg=0",
                "-s3.config=" + identities,
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock"));
    for (int index = 0; index < SERVICES.size(); index++) {
      command.add("-%s.port=%d".formatted(SERVICES.get(index), port + 2 * index));
      command.add("-%s.port.grpc=%d".formatted(SERVICES.get(index), port + 2 * index + 1));
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
  }

  /** Returns the properties, except the secret, with which the AWS SDK looks up no default. */
  static Map<String, String> getPublicProperties(int endpointPort) {
    return Map.of(
        "s3.endpoint",
        "http://127.0.0.1:" + endpointPort,
        "s3.path-style-access",
        "true",
        "s3.access-key-id",
        "loader",
        "client.region",
        "us-east-1");
  }

  int getPort() {
    return port;
  }

  Map<String, String> getClientProperties() {
    Map<String, String> properties = new HashMap<>(getPublicProperties(port));
    properties.put(SECRET_PROPERTY, secretKey);
    return properties;
  }

  /** Waits until the process reports its S3 listener, and creates {@link #BUCKET}. */
  void createBucket() {
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(
            () -> assertThat(Files.readString(logFile)).contains("Start Seaweed S3 API Server"));
    try (S3FileIO io = new S3FileIO()) {
      io.initialize(getClientProperties());
      io.client().createBucket(request -> request.bucket(BUCKET));
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
