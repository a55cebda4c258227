package io.epochlog.connector.file;

import io.epochlog.client.connector.Source;
import io.epochlog.testing.SourceContract;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

class FileSourceContractTest extends SourceContract {
  @TempDir Path directory;

  @Override
  protected Source createSource(List<List<String>> rowsBySplit) throws IOException {
    FileFixture files = new FileFixture(directory, "id int64", "name string");
    for (int split = 0; split < rowsBySplit.size(); split++) {
      files.writeFile(split + ".jsonl", String.join("\n", rowsBySplit.get(split)));
    }
    return files.createSource();
  }
}
