package io.epochlog.connector.kafka.source.deadletter;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's view of how far a topic's dead letters are published. It asks Kafka only while some
 * reader has a pending one. Thread-safe.
 */
public final class PublishedOffsets {
  private static final Logger LOG = LoggerFactory.getLogger(PublishedOffsets.class);
  private static final Duration QUERY_INTERVAL = Duration.ofSeconds(2);

  private final KafkaOptions options;
  private final AtomicBoolean querying = new AtomicBoolean();
  private volatile @Nullable Map<Integer, Long> endsByPartition;

  public PublishedOffsets(KafkaOptions options) {
    this.options = options;
  }

  /**
   * Returns an offset below which all dead letters are published, or -1 before the first answer,
   * and starts a query if one is due.
   */
  long pollEndOffset(int partition) {
    if (querying.compareAndSet(false, true)) {
      Thread.ofPlatform().daemon().name("dead-letters-" + options.topic()).start(this::runQuery);
    }
    Map<Integer, Long> ends = endsByPartition;
    return ends == null ? -1 : ends.getOrDefault(partition, 0L);
  }

  private void runQuery() {
    try {
      endsByPartition = TopicAdmin.runQuery(options, TopicAdmin::fetchPublishedOffsets);
    } catch (IOException e) {
      LOG.warn("{}", e.getMessage());
    } finally {
      Uninterruptibles.sleepUninterruptibly(QUERY_INTERVAL);
      querying.set(false);
    }
  }
}
