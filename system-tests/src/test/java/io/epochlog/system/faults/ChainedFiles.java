package io.epochlog.system.faults;

import io.epochlog.client.connector.SourceReader;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** JSON Lines files with one chain each, which take longer to read than a run lasts. */
final class ChainedFiles implements RecordedSource {
  private static final int FILE_COUNT = 48;
  private static final int INPUT_SECONDS = 900;

  private final Path directory;
  private final long rowsPerSecond;

  ChainedFiles(Path directory, long rowsPerSecond) throws IOException {
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    this.rowsPerSecond = rowsPerSecond;
    ChainedInput input = new ChainedInput(FILE_COUNT, Integer.MAX_VALUE);
    for (int chain = 0; chain < FILE_COUNT; chain++) {
      try (SourceReader reader = input.openReader(new VnodeRange(chain, chain + 1));
          BufferedWriter file = Files.newBufferedWriter(directory.resolve(chain + ".jsonl"))) {
        for (long rowCount = 0; rowCount < rowsPerSecond * INPUT_SECONDS / FILE_COUNT; ) {
          RowBatch rows = ChainedInput.pollRows(reader);
          for (int row = 0; row < rows.getRowCount(); row++, rowCount++) {
            file.append(ChainedInput.formatJson(rows, row)).append('\n');
          }
        }
      }
    }
  }

  @Override
  public String formatJobFields() {
    return "type: file, path: \"%s\", rows_per_second: %s, partitioned_by_key: true"
        .formatted(directory, rowsPerSecond);
  }
}
