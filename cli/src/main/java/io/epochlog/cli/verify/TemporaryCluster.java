package io.epochlog.cli.verify;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A local cluster in a new directory. Closing it, or ending the JVM, kills the nodes and deletes
 * the directory. After a failed run the logs stay.
 */
public final class TemporaryCluster implements AutoCloseable {
  private final Path directory;
  private final Consumer<String> notices;
  private final Thread shutdownHook = new Thread(() -> removeCluster(false));
  private volatile @Nullable LocalCluster cluster;
  private boolean succeeded;
  private boolean removed;

  /** Creates the directory within {@code parent}, or within the system's temporary directory. */
  public TemporaryCluster(@Nullable Path parent, String prefix, Consumer<String> notices)
      throws IOException {
    this.directory =
        parent == null
            ? Files.createTempDirectory(prefix)
            : Files.createTempDirectory(Files.createDirectories(parent.toAbsolutePath()), prefix);
    this.notices = notices;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns the directory, in which the caller may put files of its own. */
  public Path getDirectory() {
    return directory;
  }

  /** Starts the nodes, and waits until they are ready. */
  public LocalCluster startCluster(LocalClusterOptions options) throws IOException {
    LocalCluster started = LocalCluster.start(getClusterDirectory(), options);
    cluster = started;
    return started;
  }

  /** Returns the directory of the nodes. */
  public Path getClusterDirectory() {
    return directory.resolve("cluster");
  }

  /** Takes ownership of the nodes that another program has started in the cluster directory. */
  public LocalCluster openCluster() throws IOException {
    LocalCluster opened = LocalCluster.open(getClusterDirectory());
    cluster = opened;
    return opened;
  }

  /** Records that the logs are not needed. */
  public void markSucceeded() {
    succeeded = true;
  }

  @Override
  public void close() {
    removeCluster(!succeeded);
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is shutting down, and the hook has nothing left to do.
    }
  }

  private synchronized void removeCluster(boolean keepLogs) {
    if (removed) {
      return;
    }
    removed = true;
    LocalCluster started = cluster;
    try {
      if (started != null) {
        started.killNodes();
        started.close();
        for (LocalNode node : started.getNodes(Role.BLOB)) {
          MoreFiles.deleteRecursively(
              node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        }
      }
      if (keepLogs && Files.exists(getClusterDirectory())) {
        notices.accept("The nodes' logs are in " + getClusterDirectory());
      } else {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      notices.accept("Cannot delete " + directory + ": " + e);
    }
  }
}
