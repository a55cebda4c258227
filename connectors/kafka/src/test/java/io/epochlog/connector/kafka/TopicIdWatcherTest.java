package io.epochlog.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochlog.client.connector.ConnectorOptions;
import java.nio.file.Path;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.junit.jupiter.api.Test;

/** Versions of kafka-clients in which the topic id is not where the source reads it. */
class TopicIdWatcherTest {
  private final TopicIdWatcher watcher = new TopicIdWatcher("events");

  @Test
  void statusNamesTheMissingFieldAndTheRemedy() {
    KafkaOptions options =
        KafkaOptions.parse(
            ConnectorOptions.create("kafka", Path.of("."))
                .withOption("bootstrap_servers", "unused:1")
                .withOption("topic", "events"));

    Throwable failure = catchThrowable(() -> watcher.attachConsumer(new MockConsumer<>("none")));

    assertThat(KafkaErrors.describeFailure(options, failure))
        .contains("the topic id cannot be checked with this version of kafka-clients")
        .contains("field delegate", "use the version that epochlog bundles");
  }

  @Test
  void refusesFetchOfAConsumerThatReportsNoMetadataUpdate() {
    assertThatIOException()
        .isThrownBy(watcher::requireMetadataUpdate)
        .withMessageContaining("without reporting a metadata update");
  }
}
