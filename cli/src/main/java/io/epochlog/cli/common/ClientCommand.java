package io.epochlog.cli.common;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.rpc.config.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** A command that reaches a cluster through the file that {@code --config} names. */
public abstract class ClientCommand extends BaseCommand {
  /** Creates a client whose calls each last at most {@code timeout}. */
  protected final AdminClient createAdminClient(Duration timeout) {
    Path path =
        findConfigOption()
            .or(
                () ->
                    Optional.ofNullable(System.getenv("EPOCHLOG_CONFIG"))
                        .filter(value -> !value.isBlank())
                        .map(Path::of))
            .orElseThrow(
                () ->
                    new CommandException(
                        "no cluster is selected; pass --config DIR/client.yaml or set"
                            + " EPOCHLOG_CONFIG to that file, which 'cluster up' writes"));
    Path file = Files.isDirectory(path) ? path.resolve("client.yaml") : path;
    return AdminClient.create(ClusterConfig.readFile(file), timeout);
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
