package io.epochlog.connector.file;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.List;

/** Creates sources of type {@code file}. */
public final class FileSourceFactory implements SourceFactory {
  @Override
  public String getType() {
    return "file";
  }

  @Override
  public Source createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
    return new FileSource(FileOptions.parse(options), schema);
  }

  private record FileSource(FileOptions options, Schema schema) implements Source {
    @Override
    public List<String> discoverSplits() throws IOException {
      return FileFinder.findFiles(options);
    }

    @Override
    public boolean isPartitionedByKey() {
      return options.partitionedByKey();
    }

    @Override
    public SourceReader createReader(List<Split> splits) {
      return new FileSourceReader(options, schema, splits);
    }
  }
}
