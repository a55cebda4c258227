package io.epochlog.jobs.common;

import io.epochlog.client.connector.ConnectorRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.ServiceConfigurationError;

/** Finds the connectors that are not part of the distribution. */
public final class Plugins {
  /** The environment variable that names a directory of connector jars. */
  public static final String DIRECTORY_VARIABLE = "EPOCHLOG_PLUGIN_DIRECTORY";

  private Plugins() {}

  /** Returns the absolute path of the plug-in directory, if one is set. */
  public static Optional<Path> findDirectory() {
    return Optional.ofNullable(System.getenv(DIRECTORY_VARIABLE))
        .filter(value -> !value.isBlank())
        .map(value -> Path.of(value).toAbsolutePath());
  }

  /** Loads the built-in connectors and those in the plug-in directory. */
  public static ConnectorRegistry loadConnectors() {
    Optional<Path> directory = findDirectory();
    try {
      return directory.isPresent()
          ? ConnectorRegistry.load(directory.get())
          : ConnectorRegistry.load();
    } catch (IOException | ServiceConfigurationError | LinkageError e) {
      throw new CommandException(
          "cannot load the connectors: %s; check %s, which must also hold the jars that they depend on"
              .formatted(ErrorMessages.describeFailure(e), DIRECTORY_VARIABLE),
          e);
    }
  }
}
