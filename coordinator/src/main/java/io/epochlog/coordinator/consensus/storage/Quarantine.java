package io.epochlog.coordinator.consensus.storage;

import io.epochlog.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the damaged files that one start finds, for the operator to inspect and delete. */
final class Quarantine {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

  private final Path directory;

  Quarantine(Path parentDirectory) {
    directory = parentDirectory.resolve(Instant.now().toString().replace(':', '-'));
  }

  void moveFile(Path file, String reason) throws IOException {
    Files.move(file, prepareTarget(file, reason));
    DurableFiles.syncDirectory(directory);
  }

  void copyFile(Path file, String reason) throws IOException {
    DurableFiles.replaceFile(prepareTarget(file, reason), Files.readAllBytes(file));
  }

  private Path prepareTarget(Path file, String reason) throws IOException {
    LOG.warn("Setting {} aside in {}, because {}", file, directory, reason);
    DurableFiles.createDirectories(directory);
    return directory.resolve(file.getFileName());
  }
}
