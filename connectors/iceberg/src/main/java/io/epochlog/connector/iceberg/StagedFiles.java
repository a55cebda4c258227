package io.epochlog.connector.iceberg;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.util.JsonUtil;

/** The description of a lane's files: a format version, and each file in Iceberg's JSON form. */
final class StagedFiles {
  private static final int FORMAT_VERSION = 1;
  private static final String VERSION_FIELD = "format-version";
  private static final String FILES_FIELD = "files";

  private StagedFiles() {}

  static byte[] encodeFiles(List<DataFile> files, Map<Integer, PartitionSpec> specs) {
    return JsonUtil.generate(
            json -> {
              json.writeStartObject();
              json.writeNumberField(VERSION_FIELD, FORMAT_VERSION);
              json.writeArrayFieldStart(FILES_FIELD);
              for (DataFile file : files) {
                ContentFileParser.toJson(file, specs.get(file.specId()), json);
              }
              json.writeEndArray();
              json.writeEndObject();
            },
            false)
        .getBytes(StandardCharsets.UTF_8);
  }

  static List<DataFile> decodeFiles(byte[] description, Map<Integer, PartitionSpec> specs) {
    return JsonUtil.parse(
        new String(description, StandardCharsets.UTF_8),
        json -> {
          int version = JsonUtil.getInt(VERSION_FIELD, json);
          checkArgument(
              version == FORMAT_VERSION,
              "a lane staged files in format %s; this worker reads format %s",
              version,
              FORMAT_VERSION);
          return JsonUtil.getObjectList(
              FILES_FIELD, json, file -> (DataFile) ContentFileParser.fromJson(file, specs));
        });
  }
}
