package io.epochlog.cli.common;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.consumer.ReaderConfig;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.config.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** A command that reaches a cluster through the file that {@code --config} names. */
public abstract class ClientCommand extends BaseCommand {
  /** The file beside {@code client.yaml} whose credentials can read rows. */
  public static final String INSPECTOR_FILE_NAME = "inspector.yaml";

  /** The file beside {@code client.yaml} whose credentials can read and commit for a consumer. */
  public static final String CONSUMER_FILE_NAME = "consumer.yaml";

  /** Creates a client whose calls each last at most {@code timeout}. */
  protected final AdminClient createAdminClient(Duration timeout) {
    ClientWarmUp.joinThreads();
    return AdminClient.create(ClusterConfig.readFile(getConfigFile()), timeout);
  }

  /**
   * Creates a client that can read rows: from {@code inspector.yaml} beside the selected file, if
   * that exists.
   */
  protected final AdminClient createInspectorClient() {
    return AdminClient.create(readSiblingConfig(INSPECTOR_FILE_NAME));
  }

  /**
   * Like {@link #createInspectorClient}, for a consumer's only reader and {@code consumer.yaml}.
   */
  protected final ReaderConfig createReaderConfig(String jobName, String sinkName) {
    ClientWarmUp.joinThreads();
    return ReaderConfig.create(readSiblingConfig(CONSUMER_FILE_NAME), jobName, sinkName)
        .withTimeout(AdminClient.DEFAULT_TIMEOUT);
  }

  private ClusterConfig readSiblingConfig(String fileName) {
    Path file = getConfigFile().resolveSibling(fileName);
    ClusterConfig selected = ClusterConfig.readFile(getConfigFile());
    ClusterConfig sibling = Files.exists(file) ? ClusterConfig.readFile(file) : selected;
    return sibling.clusterId().equals(selected.clusterId()) ? sibling : selected;
  }

  /** Returns whether {@code --config} or {@code EPOCHLOG_CONFIG} is set. */
  protected final boolean isClusterSelected() {
    return findConfigPath().isPresent();
  }

  private Optional<Path> findConfigPath() {
    return findConfigOption()
        .or(
            () ->
                Optional.ofNullable(System.getenv("EPOCHLOG_CONFIG"))
                    .filter(value -> !value.isBlank())
                    .map(Path::of));
  }

  private Path getConfigFile() {
    Path path =
        findConfigPath()
            .orElseThrow(
                () ->
                    new CommandException(
                        "no cluster is selected; pass --config DIR/client.yaml or set"
                            + " EPOCHLOG_CONFIG to that file, which 'cluster up' writes"));
    return Files.isDirectory(path) ? path.resolve("client.yaml") : path;
  }

  /** Returns the result of {@code query}, which gets a client with the default timeout. */
  protected final <T> T queryCluster(Function<AdminClient, T> query) {
    try (AdminClient admin = createAdminClient(AdminClient.DEFAULT_TIMEOUT)) {
      return query.apply(admin);
    }
  }

  /** Runs {@code change}, and prints {@code confirmation} if it succeeds. */
  protected final void changeCluster(Consumer<AdminClient> change, String confirmation) {
    try (AdminClient admin = createAdminClient(AdminClient.DEFAULT_TIMEOUT)) {
      change.accept(admin);
    }
    printLine(confirmation);
  }
}
