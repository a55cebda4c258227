package io.epochlog.connector.kafka.source.topic;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Offsets below which every record was written before every record that the job has yet to save, in
 * all of its topics. An order barrier cannot hide the order of such a record.
 *
 * @param offsetsByTopic by topic index and partition
 * @param endOffsetsByTopic the topics' ends during the proof, which omits the records after them
 * @param lossCount the sum of the topics' {@code accept_loss}, because a loss can reuse offsets
 */
public record OrderedPrefix(
    List<List<Long>> offsetsByTopic, List<List<Long>> endOffsetsByTopic, int lossCount) {
  public static OrderedPrefix create(List<List<Long>> offsetsByTopic, List<KafkaOptions> topics) {
    return new OrderedPrefix(
        offsetsByTopic,
        topics.stream().map(topic -> topic.state().endOffsets()).toList(),
        sumLossCounts(topics));
  }

  static OrderedPrefix readPrefix(CodedInputStream input) throws IOException {
    int lossCount = input.readInt32();
    List<List<Long>> offsetsByTopic = readOffsets(input);
    return new OrderedPrefix(
        offsetsByTopic, input.isAtEnd() ? List.of() : readOffsets(input), lossCount);
  }

  void writePrefix(CodedOutputStream output) throws IOException {
    output.writeInt32NoTag(lossCount);
    writeOffsets(output, offsetsByTopic);
    writeOffsets(output, endOffsetsByTopic);
  }

  /** After the proof, an added topic or a raised end may bring unread records of any age. */
  public boolean isValidFor(List<KafkaOptions> topics) {
    return offsetsByTopic.size() == topics.size()
        && lossCount == sumLossCounts(topics)
        && IntStream.range(0, endOffsetsByTopic.size())
            .noneMatch(index -> topics.get(index).state().endsAfter(endOffsetsByTopic.get(index)));
  }

  private static int sumLossCounts(List<KafkaOptions> topics) {
    return topics.stream().mapToInt(topic -> topic.state().baseline().getLossCount()).sum();
  }

  private static List<List<Long>> readOffsets(CodedInputStream input) throws IOException {
    List<List<Long>> offsetsByTopic = new ArrayList<>();
    for (int topicCount = input.readInt32(); topicCount > 0; topicCount--) {
      List<Long> offsets = new ArrayList<>();
      for (int partitionCount = input.readInt32(); partitionCount > 0; partitionCount--) {
        offsets.add(input.readInt64());
      }
      offsetsByTopic.add(offsets);
    }
    return offsetsByTopic;
  }

  private static void writeOffsets(CodedOutputStream output, List<List<Long>> offsetsByTopic)
      throws IOException {
    output.writeInt32NoTag(offsetsByTopic.size());
    for (List<Long> offsets : offsetsByTopic) {
      output.writeInt32NoTag(offsets.size());
      for (long offset : offsets) {
        output.writeInt64NoTag(offset);
      }
    }
  }
}
