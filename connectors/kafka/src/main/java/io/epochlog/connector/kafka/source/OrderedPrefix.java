package io.epochlog.connector.kafka.source;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Offsets below which every record was written before every record that the job has not saved, in
 * all of its topics. An order barrier cannot hide the order of such a record.
 *
 * @param offsetsByTopic by topic index and partition
 * @param lossCount the sum of the topics' {@code accept_loss}, because a loss can reuse offsets
 */
record OrderedPrefix(List<List<Long>> offsetsByTopic, int lossCount) {
  static OrderedPrefix readPrefix(CodedInputStream input) throws IOException {
    int lossCount = input.readInt32();
    List<List<Long>> offsetsByTopic = new ArrayList<>();
    for (int topicCount = input.readInt32(); topicCount > 0; topicCount--) {
      List<Long> offsets = new ArrayList<>();
      for (int partitionCount = input.readInt32(); partitionCount > 0; partitionCount--) {
        offsets.add(input.readInt64());
      }
      offsetsByTopic.add(offsets);
    }
    return new OrderedPrefix(offsetsByTopic, lossCount);
  }

  static int sumLossCounts(List<KafkaOptions> topics) {
    return topics.stream().mapToInt(topic -> topic.state().baseline().getLossCount()).sum();
  }

  void writePrefix(CodedOutputStream output) throws IOException {
    output.writeInt32NoTag(lossCount);
    output.writeInt32NoTag(offsetsByTopic.size());
    for (List<Long> offsets : offsetsByTopic) {
      output.writeInt32NoTag(offsets.size());
      for (long offset : offsets) {
        output.writeInt64NoTag(offset);
      }
    }
  }

  /** A topic that was added after the proof may have unread records of any age. */
  boolean isValidFor(List<KafkaOptions> topics) {
    return offsetsByTopic.size() == topics.size() && lossCount == sumLossCounts(topics);
  }
}
