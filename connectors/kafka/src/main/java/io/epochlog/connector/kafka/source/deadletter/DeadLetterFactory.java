package io.epochlog.connector.kafka.source.deadletter;

import com.google.common.base.Ascii;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.fetch.RecordConverter;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/** Creates the dead letters of a topic's records. Not thread-safe. */
public final class DeadLetterFactory {
  static final String PARTITION_HEADER = "epochlog.partition";
  static final String OFFSET_HEADER = "epochlog.offset";
  static final String OMITTED_HEADER = "epochlog.omitted";
  private static final String ERROR_HEADER = "epochlog.error";
  private static final VnodeRange VNODES = new VnodeRange(0, 1);
  private static final int MAX_ERROR_LENGTH = 500;

  private final KafkaOptions options;
  private final RecordConverter converter;
  private final RowBatch rows;

  /** Creates a factory with a decoder of its own. */
  public DeadLetterFactory(KafkaOptions options, Schema schema) {
    this.options = options;
    converter = new RecordConverter(schema, options);
    rows = new RowBatch(schema);
  }

  /**
   * Returns why record {@code index} is rejected, or null if it is valid.
   *
   * @throws DecoderUnavailableException if that cannot be decided now
   */
  @Nullable String findRejection(int partition, RecordChunk chunk, int index) {
    try {
      rows.clear();
      converter.appendRow(partition, chunk, index, rows, VNODES);
      return null;
    } catch (InputException e) {
      return e.getMessage();
    }
  }

  ProducerRecord<byte[], byte[]> createLetter(
      int partition, RecordChunk chunk, int index, String error) {
    RecordChunk.Entry entry = chunk.getEntry(index);
    List<Header> headers = chunk.getHeaders(index);
    headers.add(createHeader("epochlog.timestamp", entry.timestampMillis()));
    headers.add(createHeader(ERROR_HEADER, Ascii.truncate(error, MAX_ERROR_LENGTH, "...")));
    addPosition(headers, partition, entry.offset());
    return new ProducerRecord<>(
        options.deadLetters().topic(),
        null,
        copyField(chunk, entry.keyStart(), entry.keyLength()),
        copyField(chunk, entry.valueStart(), entry.valueLength()),
        headers);
  }

  /** Creates the letter of a record whose loss the user has accepted. */
  ProducerRecord<byte[], byte[]> createEmptyLetter(int partition, long offset) {
    List<Header> headers = new ArrayList<>();
    headers.add(
        createHeader(OMITTED_HEADER, "the record is not available, and accept_loss covers it"));
    addPosition(headers, partition, offset);
    return new ProducerRecord<>(options.deadLetters().topic(), null, (byte[]) null, null, headers);
  }

  static String getReason(ProducerRecord<byte[], byte[]> letter) {
    Header error = letter.headers().lastHeader(ERROR_HEADER);
    return error == null
        ? "the rejected record is not available"
        : new String(error.value(), StandardCharsets.UTF_8);
  }

  static Header createHeader(String name, Object value) {
    return new RecordHeader(name, value.toString().getBytes(StandardCharsets.UTF_8));
  }

  private void addPosition(List<Header> headers, int partition, long offset) {
    headers.add(createHeader("epochlog.topic", options.topic()));
    headers.add(createHeader(PARTITION_HEADER, partition));
    headers.add(createHeader(OFFSET_HEADER, offset));
  }

  private static byte @Nullable [] copyField(RecordChunk chunk, int start, int length) {
    return length < 0 ? null : Arrays.copyOfRange(chunk.getData(), start, start + length);
  }
}
