package io.epochlog.cli.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The files of a recording. Each holds one JSON object a line. */
final class RecordingFiles {
  static final String SAMPLES = "samples.jsonl";
  static final String CHECKPOINTS = "checkpoints.jsonl";
  static final String EVENTS = "events.jsonl";
  static final String MARKS = "marks.jsonl";

  static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private RecordingFiles() {}

  static void appendLine(Path file, String line) throws IOException {
    Files.writeString(file, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }
}
