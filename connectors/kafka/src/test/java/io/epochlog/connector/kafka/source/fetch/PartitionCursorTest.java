package io.epochlog.connector.kafka.source.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.connector.kafka.source.SourceSetup;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionCursorTest {
  /** The position is offset 150 of epoch 2. The cursor opens no connection. */
  @ParameterizedTest
  @CsvSource({
    "0, 2, 150, false",
    "0, 2, 149, true",
    "0, 1, 300, true",
    "0, 1, 150, true",
    "150, 1, 150, false"
  })
  void stopsIfTheLeaderLacksTheEpochOfTheLastRecord(
      String startOffset, int answeredEpoch, long answeredEnd, boolean expectsStop) {
    KafkaOptions options =
        KafkaOptions.parse(
            new SourceSetup(Path.of("."), "kafka.invalid:9092", "events")
                .setOption("start_offsets", startOffset)
                .getOptions());
    ChunkQueue queue =
        new ChunkQueue(new TopicPartition("events", 0), new PartitionPosition(150, 2), () -> {});
    PartitionCursor cursor =
        new PartitionCursor(options, new Fetcher(new TopicGuard(options)), queue);

    cursor.checkTruncation(
        new EpochEndOffset().setLeaderEpoch(answeredEpoch).setEndOffset(answeredEnd),
        Optional.of(3));

    assertThat(String.valueOf(queue.getError()).contains("accept_loss: 1")).isEqualTo(expectsStop);
    assertThat(cursor.needsValidation(Optional.of(3))).isEqualTo(expectsStop);
  }
}
