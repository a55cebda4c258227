package io.epochlog.connector.iceberg;

import io.epochlog.client.connector.SinkException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.util.JsonUtil;

/**
 * A sink task's files of one range. They are listed in a manifest that no snapshot refers to, so
 * the size of their description does not depend on their number.
 *
 * @param partitioning the fields of the files' partition spec. Its id does not identify it, because
 *     Iceberg reuses the id of a spec that an expiry has removed.
 */
record StagedFiles(ManifestFile manifest, String partitioning) {
  private static final int FORMAT_VERSION = 2;
  private static final int MANIFEST_FORMAT_VERSION = 2;

  /** Iceberg reads no manifest without a snapshot id. The commit assigns the real one. */
  private static final long PLACEHOLDER_SNAPSHOT_ID = -1;

  private static final String VERSION_FIELD = "format-version";
  private static final String MANIFEST_FIELD = "manifest";
  private static final String PARTITIONING_FIELD = "partitioning";

  static StagedFiles writeManifest(List<DataFile> files, PartitionSpec spec, OutputFile output)
      throws IOException {
    ManifestWriter<DataFile> writer =
        ManifestFiles.write(MANIFEST_FORMAT_VERSION, spec, output, PLACEHOLDER_SNAPSHOT_ID);
    try (writer) {
      writer.addAll(files);
    }
    return new StagedFiles(writer.toManifestFile(), describePartitioning(spec));
  }

  static StagedFiles decodeDescription(byte[] description) throws SinkException, IOException {
    Map<String, String> fields =
        JsonUtil.parse(
            new String(description, StandardCharsets.UTF_8),
            json ->
                json.properties().stream()
                    .collect(
                        Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().asText())));
    if (!Integer.toString(FORMAT_VERSION).equals(fields.get(VERSION_FIELD))) {
      throw createRestagingError(
          "a sink task staged files in format %s, and this worker reads format %d"
              .formatted(fields.get(VERSION_FIELD), FORMAT_VERSION));
    }
    return new StagedFiles(
        ManifestFiles.decode(Base64.getDecoder().decode(fields.get(MANIFEST_FIELD))),
        fields.getOrDefault(PARTITIONING_FIELD, ""));
  }

  byte[] encodeDescription() {
    return JsonUtil.generate(
            json -> {
              json.writeStartObject();
              json.writeNumberField(VERSION_FIELD, FORMAT_VERSION);
              json.writeBinaryField(MANIFEST_FIELD, ManifestFiles.encode(manifest));
              json.writeStringField(PARTITIONING_FIELD, partitioning);
              json.writeEndObject();
            },
            false)
        .getBytes(StandardCharsets.UTF_8);
  }

  boolean hasSpecIn(TableMetadata metadata) {
    PartitionSpec spec = metadata.spec(manifest.partitionSpecId());
    return spec != null && partitioning.equals(describePartitioning(spec));
  }

  /** Has the rows staged again unless the table still has the spec of their files. */
  void checkSpecExists(TableMetadata metadata) throws SinkException {
    if (!hasSpecIn(metadata)) {
      throw createRestagingError("the partition spec of the staged files has been removed");
    }
  }

  /** Has the rows staged again unless that would give their files the same spec. */
  void checkSpecIsDefault(TableMetadata metadata) throws SinkException {
    if (manifest.partitionSpecId() != metadata.defaultSpecId() || !hasSpecIn(metadata)) {
      throw createRestagingError("the table's partitioning has changed since the rows were staged");
    }
  }

  /** Requires {@link #checkSpecExists} to have accepted {@code metadata}. */
  List<DataFile> readFiles(FileIO io, TableMetadata metadata, Runnable progressListener)
      throws SinkException, IOException {
    checkFileExists(io, manifest.path());
    List<DataFile> files = new ArrayList<>();
    try (ManifestReader<DataFile> reader = ManifestFiles.read(manifest, io, metadata.specsById())) {
      reader.forEach(files::add);
    } catch (RuntimeException failure) {
      throw RowFailures.hideValues(failure, "read a staged manifest", metadata.spec());
    }
    for (DataFile file : files) {
      checkFileExists(io, file.location());
      progressListener.run();
    }
    return files;
  }

  /** A removal of orphan files during a long outage of the catalog can take a staged file. */
  private static void checkFileExists(FileIO io, String location) throws SinkException {
    if (!io.newInputFile(location).exists()) {
      throw createRestagingError(
          "the staged file %s is missing; every worker must see the same warehouse"
              .formatted(location));
    }
  }

  /** Leaves out the names of the fields, which may change. */
  private static String describePartitioning(PartitionSpec spec) {
    return spec.fields().stream()
        .map(field -> "%d=%s(%d)".formatted(field.fieldId(), field.transform(), field.sourceId()))
        .collect(Collectors.joining(","));
  }

  private static SinkException createRestagingError(String message) {
    return new SinkException(SinkException.Kind.FENCED, message, null);
  }
}
