package io.epochlog.connector.iceberg;

import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.WriterRecord;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.TableMetadata;

/**
 * A sink and its job's input, stored in a table property under the id of the sink's progress. A
 * separate file would be deleted as an orphan.
 */
record RecordedWriter(WriterRecord record, JobRecord input) {
  static final String KEY_PREFIX = "epochlog.writer.";

  static Optional<RecordedWriter> readProperty(TableMetadata metadata, String progressId) {
    String text = metadata.properties().get(KEY_PREFIX + progressId);
    if (text == null) {
      return Optional.empty();
    }
    try (InputStream stream =
        new GZIPInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(text)))) {
      WriterRecord record = WriterRecord.parseDelimitedFrom(stream);
      if (record == null) {
        throw new EOFException();
      }
      return Optional.of(new RecordedWriter(record, JobRecord.parseFrom(stream)));
    } catch (IOException | IllegalArgumentException failure) {
      throw new IllegalArgumentException(
          "the table property %s%s is malformed; restore or remove it"
              .formatted(KEY_PREFIX, progressId),
          failure);
    }
  }

  Map<String, String> formatProperty(String progressId) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream stream = new GZIPOutputStream(bytes)) {
      record.writeDelimitedTo(stream);
      input.toBuilder().clearTargets().build().writeTo(stream);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return Map.of(KEY_PREFIX + progressId, Base64.getEncoder().encodeToString(bytes.toByteArray()));
  }
}
