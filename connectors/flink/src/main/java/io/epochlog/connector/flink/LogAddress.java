package io.epochlog.connector.flink;

import io.epochlog.client.consumer.ReaderConfig;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.rpc.config.ClusterConfig;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;

/** Names a job and the file, on each task manager, that says how to reach its cluster. */
public record LogAddress(String configFile, String jobName) implements Serializable {
  static {
    // Netty never removes its Flight Recorder listener, which would keep each job's class loader.
    // The shaded jar relocates this name, so that it affects no other copy of Netty.
    System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
  }

  /** Returns a new client, which the caller closes. */
  public LogClient connect() {
    return LogClient.connect(Path.of(configFile), jobName);
  }

  /** Returns the settings of the only reader of a consumer. */
  public ReaderConfig createReaderConfig(String consumerName) {
    return ReaderConfig.create(Path.of(configFile), jobName, consumerName);
  }

  boolean isSameLog(LogAddress other) {
    return jobName.equals(other.jobName)
        && (configFile.equals(other.configFile)
            || identifyCluster().equals(other.identifyCluster()));
  }

  /** The file need not exist where the Flink job is submitted. */
  private String identifyCluster() {
    Path file = Path.of(configFile);
    return Files.isReadable(file)
        ? ClusterConfig.readFile(file).clusterId()
        : file.normalize().toString();
  }
}
