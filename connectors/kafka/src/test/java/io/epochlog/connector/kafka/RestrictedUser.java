package io.epochlog.connector.kafka;

import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.testing.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** A Kafka user with only the permissions that a test grants. Plaintext clients have all. */
public record RestrictedUser(KafkaCluster cluster) {
  private static final String LISTENER = "SASL_PLAINTEXT";
  private static final String LOGIN_MODULE =
      "org.apache.kafka.common.security.plain.PlainLoginModule required";

  /** Returns the options of a broker that has this user and {@code extraSettings}. */
  public static KafkaCluster.Options createClusterOptions(Map<String, String> extraSettings) {
    Map<String, String> settings = new HashMap<>(extraSettings);
    settings.put("sasl.enabled.mechanisms", "PLAIN");
    settings.put(
        "listener.name.sasl_plaintext.plain.sasl.jaas.config",
        LOGIN_MODULE + " user_restricted=\"secret\";");
    settings.put(
        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
    settings.put("super.users", "User:ANONYMOUS");
    return KafkaCluster.Options.createForTests(List.of(LISTENER), settings);
  }

  /** Returns {@code options} with this user's login, whose file is put in {@code directory}. */
  public ConnectorOptions addLogin(ConnectorOptions options, Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("client.properties"),
            """
            security.protocol=%s
            sasl.mechanism=PLAIN
            sasl.jaas.config=%s username="restricted" password="secret";
            """
                .formatted(LISTENER, LOGIN_MODULE));
    return options
        .withOption("bootstrap_servers", cluster.getBootstrapServers(LISTENER))
        .withOption("properties_file", file.toString());
  }

  /** Allows operations on the resources whose names begin with {@code prefix}. */
  public void grantOperations(ResourceType type, String prefix, AclOperation... operations)
      throws ExecutionException, InterruptedException {
    String servers = cluster.getBootstrapServers(KafkaCluster.PLAINTEXT);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      for (AclOperation operation : operations) {
        AclBinding binding =
            new AclBinding(
                new ResourcePattern(type, prefix, PatternType.PREFIXED),
                new AccessControlEntry("User:restricted", "*", operation, AclPermissionType.ALLOW));
        admin.createAcls(List.of(binding)).all().get();
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> !admin.describeAcls(binding.toFilter()).values().get().isEmpty());
      }
    }
  }
}
