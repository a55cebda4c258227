package io.epochlog.connector.kafka.source;

import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonObjectParser;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The files with which an operator decides about one rejected record. Skipping has its own file
 * name, so that a replacement that is still empty cannot drop the record.
 */
record RecordCorrection(Path replacementFile, Path skipFile) {
  static RecordCorrection locateFiles(KafkaOptions options, int partition, long offset) {
    String name = options.topic() + "-" + partition + "-" + offset;
    Path directory = options.correctionsDirectory();
    return new RecordCorrection(
        directory.resolve(name + ".json"), directory.resolve(name + ".skip"));
  }

  boolean hasReplacement() {
    return Files.exists(replacementFile);
  }

  boolean isSkipped() {
    return Files.exists(skipFile);
  }

  /** Reads at most one byte beyond the limit of a value, which the converter then refuses. */
  byte[] readReplacement() {
    try (InputStream input = Files.newInputStream(replacementFile)) {
      return input.readNBytes(JsonObjectParser.MAX_TEXT_BYTES + 1);
    } catch (IOException e) {
      throw new InputException("cannot read it: " + e);
    }
  }

  String describeChoices() {
    return "write a corrected value to %s, or create %s to skip the record"
        .formatted(replacementFile, skipFile.getFileName());
  }
}
