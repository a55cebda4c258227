package io.epochlog.benchmarks.kafka;

import io.epochlog.cli.bench.PageCache;
import io.epochlog.testing.KafkaCluster;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;

/** Measures the topic's segment files, and has the brokers delete the consumed ones. */
final class TopicSegments {
  private static final String SUFFIX = ".log";

  private final KafkaCluster cluster;
  private final Admin admin;
  private final long[] startOffsets;

  /** By broker, the last size of every segment that has existed. */
  private final List<Map<File, Long>> segmentBytes = new ArrayList<>();

  TopicSegments(KafkaCluster cluster, Workload workload, Admin admin) {
    this.cluster = cluster;
    this.admin = admin;
    startOffsets = new long[workload.partitionCount()];
    for (int broker = 0; broker < KafkaOptions.BROKER_COUNT; broker++) {
      segmentBytes.add(new HashMap<>());
    }
  }

  /** Sends a request only for partitions in which a whole segment has been consumed. */
  synchronized void deleteConsumedSegments(Map<Integer, Long> consumedOffsets) {
    recordSizes();
    Map<TopicPartition, RecordsToDelete> deletions = new HashMap<>();
    for (int partition = 0; partition < startOffsets.length; partition++) {
      long consumedOffset = consumedOffsets.getOrDefault(partition, 0L);
      long startOffset =
          listSegments(0, partition).stream()
              .mapToLong(file -> Long.parseLong(file.getName().replace(SUFFIX, "")))
              .filter(baseOffset -> baseOffset <= consumedOffset)
              .max()
              .orElse(0);
      if (startOffset > startOffsets[partition]) {
        startOffsets[partition] = startOffset;
        deletions.put(
            new TopicPartition(Workload.TOPIC, partition),
            RecordsToDelete.beforeOffset(startOffset));
      }
    }
    if (!deletions.isEmpty()) {
      // A failed deletion only keeps a segment until the next one.
      admin.deleteRecords(deletions);
    }
  }

  /** Returns the bytes ever written to the segments of one replica, without the indexes. */
  synchronized long measureStoredBytes() {
    recordSizes();
    return segmentBytes.stream()
        .mapToLong(sizes -> sizes.values().stream().mapToLong(Long::longValue).sum())
        .max()
        .orElseThrow();
  }

  /** Writes the segments back first, because a dirty page cannot be evicted. */
  void evictFromPageCache() throws IOException {
    for (int broker = 0; broker < KafkaOptions.BROKER_COUNT; broker++) {
      for (int partition = 0; partition < startOffsets.length; partition++) {
        for (File segment : listSegments(broker, partition)) {
          try (FileChannel channel = FileChannel.open(segment.toPath())) {
            channel.force(false);
          } catch (NoSuchFileException _) {
            // The broker has deleted it.
          }
        }
      }
    }
    for (int broker = 0; broker < KafkaOptions.BROKER_COUNT; broker++) {
      PageCache.evictFiles(cluster.getDataDirectory(broker));
    }
  }

  private void recordSizes() {
    for (int broker = 0; broker < KafkaOptions.BROKER_COUNT; broker++) {
      for (int partition = 0; partition < startOffsets.length; partition++) {
        for (File segment : listSegments(broker, partition)) {
          segmentBytes.get(broker).merge(segment, segment.length(), Math::max);
        }
      }
    }
  }

  private List<File> listSegments(int broker, int partition) {
    File[] files =
        cluster
            .getDataDirectory(broker)
            .resolve(Workload.TOPIC + "-" + partition)
            .toFile()
            .listFiles((_, name) -> name.endsWith(SUFFIX));
    return files == null ? List.of() : List.of(files);
  }
}
