package io.epochlog.client.consumer;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochlog.client.embedded.LogClient;
import io.epochlog.rpc.config.ClusterConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/**
 * What a {@link LogReader} reads.
 *
 * @param readerIndex the reader's part of {@code readerCount} equal ranges of vnodes
 * @param positions values of {@link Barrier#getPosition}. A vnode starts at the newest that covers
 *     it, or else at the consumer's last commit.
 * @param timeout the limit on each call to the coordinator
 */
public record ReaderConfig(
    ClusterConfig cluster,
    String jobName,
    String consumerName,
    int readerIndex,
    int readerCount,
    List<String> positions,
    Duration timeout) {
  /** Validates the reader's index. */
  public ReaderConfig {
    checkArgument(
        readerIndex >= 0 && readerIndex < readerCount,
        "readerIndex is %s; expected 0 to readerCount - 1, and readerCount is %s",
        readerIndex,
        readerCount);
    positions = List.copyOf(positions);
  }

  /** Returns the settings of a consumer's only reader, with the cluster's {@code consumer.yaml}. */
  public static ReaderConfig create(Path configFile, String jobName, String consumerName) {
    return create(ClusterConfig.readFile(configFile), jobName, consumerName);
  }

  /** Returns the settings of a consumer's only reader. */
  public static ReaderConfig create(ClusterConfig cluster, String jobName, String consumerName) {
    return new ReaderConfig(
        cluster, jobName, consumerName, 0, 1, List.of(), LogClient.DEFAULT_TIMEOUT);
  }

  /** Returns a copy for reader {@code index} of {@code count}. */
  public ReaderConfig withPart(int index, int count) {
    return new ReaderConfig(cluster, jobName, consumerName, index, count, positions, timeout);
  }

  /** Returns a copy that starts at the positions that earlier readers have stored. */
  public ReaderConfig withPositions(Collection<String> stored) {
    return new ReaderConfig(
        cluster, jobName, consumerName, readerIndex, readerCount, List.copyOf(stored), timeout);
  }

  /** Returns a copy with another timeout. */
  public ReaderConfig withTimeout(Duration newTimeout) {
    return new ReaderConfig(
        cluster, jobName, consumerName, readerIndex, readerCount, positions, newTimeout);
  }
}
