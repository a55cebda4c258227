package io.epochlog.connector.flink;

import static org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess.CHECKPOINT_DIR_PREFIX;
import static org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess.CHECKPOINT_TASK_OWNED_STATE_DIR;
import static org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess.METADATA_FILE_NAME;

import java.io.IOException;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.fs.FileStatus;
import org.apache.flink.core.fs.FileSystem;
import org.apache.flink.core.fs.Path;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.filesystem.FsCheckpointStorageLocation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Locates the {@code _metadata} file of a Flink checkpoint or savepoint. The job manager writes it
 * last, so no submission can restore a checkpoint that lacks that file.
 */
final class MetadataFiles {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataFiles.class);
  private static final Pattern CHECKPOINT_LOCATION =
      Pattern.compile(".*/" + CHECKPOINT_DIR_PREFIX + "\\d+/" + METADATA_FILE_NAME);

  /** Replaces the locations of the checkpoints that an ended job has not completed. */
  static final String ENDED_JOB_LOCATION = "the memory of a Flink job that has ended";

  private MetadataFiles() {}

  /**
   * Returns the URI of the file, or a description if the task cannot know it. The result is empty
   * for a checkpoint that stays in the job manager.
   */
  static Optional<String> findLocation(
      Environment task,
      long checkpointId,
      CheckpointOptions options,
      CheckpointStreamFactory streams) {
    if (streams instanceof FsCheckpointStorageLocation location) {
      return Optional.of(location.getMetadataFilePath().toString());
    }
    if (options.getCheckpointType().isSavepoint()) {
      return Optional.of("savepoint %d of Flink job %s".formatted(checkpointId, task.getJobID()));
    }
    Configuration settings = new Configuration(task.getTaskManagerInfo().getConfiguration());
    settings.addAll(task.getJobConfiguration());
    String relativePath =
        (settings.get(CheckpointingOptions.CREATE_CHECKPOINT_SUB_DIR) ? task.getJobID() + "/" : "")
            + (CHECKPOINT_DIR_PREFIX + checkpointId + "/" + METADATA_FILE_NAME);
    return settings
        .getOptional(CheckpointingOptions.CHECKPOINTS_DIRECTORY)
        .map(directory -> new Path(directory, relativePath).toString());
  }

  /** Returns whether {@code location} is the file of a checkpoint that is no savepoint. */
  static boolean isCheckpointFile(String location) {
    return CHECKPOINT_LOCATION.matcher(location).matches();
  }

  /**
   * Returns true only if {@code location} is such a URI of a checkpoint, and the file system that
   * the job manager used has no such file, or if it is {@link #ENDED_JOB_LOCATION}. A savepoint
   * never counts, because its owner may move it.
   */
  static boolean isAbsent(String location) {
    if (!isCheckpointFile(location)) {
      return location.equals(ENDED_JOB_LOCATION);
    }
    try {
      Path file = new Path(location);
      FileSystem fileSystem = file.getFileSystem();
      return !fileSystem.exists(file)
          && (fileSystem.isDistributedFS()
              || hasJobManagerFiles(fileSystem, file.getParent().getParent()));
    } catch (IOException failure) {
      LOG.warn("Cannot check whether {} exists", location, failure);
      return false;
    }
  }

  /**
   * Returns whether a local {@code directory} has an entry that only a job manager creates. Without
   * one, the job manager may have another directory at that path.
   */
  private static boolean hasJobManagerFiles(FileSystem fileSystem, Path directory)
      throws IOException {
    FileStatus[] entries = fileSystem.listStatus(directory);
    for (FileStatus entry : entries == null ? new FileStatus[0] : entries) {
      if (entry.getPath().getName().equals(CHECKPOINT_TASK_OWNED_STATE_DIR)
          ? entry.isDir() && fileSystem.listStatus(entry.getPath()).length == 0
          : fileSystem.exists(new Path(entry.getPath(), METADATA_FILE_NAME))) {
        return true;
      }
    }
    return false;
  }
}
