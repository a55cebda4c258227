package io.epochlog.coordinator.consensus.ratis;

import io.epochlog.coordinator.consensus.RaftOptions;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Gives each test a cluster of its own. The tests mostly wait, so they run concurrently. */
@Execution(ExecutionMode.CONCURRENT)
abstract class RaftClusterTestBase {
  @TempDir Path root;
  RaftCluster cluster;

  /** Starts a cluster, commits a few values and returns the leader. */
  int startCluster(int memberCount, RaftOptions options) throws IOException {
    cluster = new RaftCluster(root, memberCount, options);
    cluster.startAll();
    cluster.commitValues(3);
    cluster.waitForConvergence();
    return cluster.waitForLeader();
  }

  int startCluster(int memberCount) throws IOException {
    return startCluster(memberCount, RaftCluster.OPTIONS);
  }

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }
}
