package io.epochlog.connector.iceberg;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.TableMetadataParser.Codec;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Shows a JDBC catalog's tables without their snapshots, which a sink task does not need to write
 * files. Its heap is then independent of their number. It refuses to write a metadata file, because
 * that would empty the table.
 */
public final class SnapshotFilterFileIo implements FileIO {
  /** The fields of a metadata file that list snapshots or refer to one. */
  static final Set<String> SNAPSHOT_FIELDS =
      Set.of(
          "snapshots",
          "snapshot-log",
          "refs",
          "current-snapshot-id",
          "statistics",
          "partition-statistics");

  private static final long serialVersionUID = 1L;
  private static final String DELEGATE_KEY = "epochlog.delegate-io-impl";

  private @Nullable FileIO delegate;

  /** Returns the catalog properties that wrap the {@code io-impl} of {@code properties}. */
  static Map<String, String> wrapFileIo(Map<String, String> properties) {
    Map<String, String> wrapped = new HashMap<>(properties);
    wrapped.put(DELEGATE_KEY, requireNonNull(properties.get(CatalogProperties.FILE_IO_IMPL)));
    wrapped.put(CatalogProperties.FILE_IO_IMPL, SnapshotFilterFileIo.class.getName());
    return wrapped;
  }

  /** Returns the {@code io-impl} behind {@code files}. */
  static FileIO unwrapFileIo(FileIO files) {
    return files instanceof SnapshotFilterFileIo filter ? filter.getDelegate() : files;
  }

  /** Returns a copy of a metadata file that lacks {@link #SNAPSHOT_FIELDS}. */
  static InputFile omitSnapshots(InputFile file) {
    boolean isCompressed = Codec.fromFileName(file.location()) == Codec.GZIP;
    JsonFactory json = JsonUtil.factory();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (InputStream input = file.newStream();
        JsonParser parser = json.createParser(isCompressed ? new GZIPInputStream(input) : input);
        OutputStream output = isCompressed ? new GZIPOutputStream(bytes) : bytes;
        JsonGenerator generator = json.createGenerator(output)) {
      parser.nextToken();
      generator.writeStartObject();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        if (SNAPSHOT_FIELDS.contains(name)) {
          parser.nextToken();
          parser.skipChildren();
        } else {
          generator.copyCurrentStructure(parser);
        }
      }
      generator.writeEndObject();
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot read " + file.location(), failure);
    }
    return new InMemoryInputFile(file.location(), bytes.toByteArray());
  }

  /** Returns the number of snapshots in a metadata file, and holds none of them. */
  static int countSnapshots(InputFile file) throws IOException {
    boolean isCompressed = Codec.fromFileName(file.location()) == Codec.GZIP;
    int snapshotCount = 0;
    try (InputStream input = file.newStream();
        JsonParser parser =
            JsonUtil.factory().createParser(isCompressed ? new GZIPInputStream(input) : input)) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        if (parser.nextToken() == JsonToken.START_ARRAY && name.equals("snapshots")) {
          for (; parser.nextToken() == JsonToken.START_OBJECT; snapshotCount++) {
            parser.skipChildren();
          }
        }
        parser.skipChildren();
      }
    }
    return snapshotCount;
  }

  @Override
  public void initialize(Map<String, String> properties) {
    delegate = CatalogUtil.loadFileIO(properties.get(DELEGATE_KEY), properties, null);
  }

  @Override
  public Map<String, String> properties() {
    return getDelegate().properties();
  }

  @Override
  public InputFile newInputFile(String location) {
    InputFile file = getDelegate().newInputFile(location);
    return isMetadataFile(location) ? omitSnapshots(file) : file;
  }

  @Override
  public OutputFile newOutputFile(String location) {
    checkState(!isMetadataFile(location), "%s would lack the table's snapshots", location);
    return getDelegate().newOutputFile(location);
  }

  @Override
  public void deleteFile(String location) {
    getDelegate().deleteFile(location);
  }

  @Override
  public void close() {
    getDelegate().close();
  }

  private FileIO getDelegate() {
    return requireNonNull(delegate);
  }

  private static boolean isMetadataFile(String location) {
    return location.endsWith(".metadata.json") || location.endsWith(".metadata.json.gz");
  }
}
