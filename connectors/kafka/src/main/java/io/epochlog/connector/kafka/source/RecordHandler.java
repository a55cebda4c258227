package io.epochlog.connector.kafka.source;

import io.epochlog.connector.format.DecoderUnavailableException;
import io.epochlog.connector.format.FieldHistory;
import io.epochlog.connector.format.SourceRecord;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.fetch.RecordConverter;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonObjectParser;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts records, and applies an operator's decision to a rejected one. So a stray decision
 * cannot change or drop a valid record. Not thread-safe.
 */
final class RecordHandler {
  private static final Logger LOG = LoggerFactory.getLogger(RecordHandler.class);

  private final KafkaOptions options;
  private final Schema schema;
  private final RecordConverter converter;

  RecordHandler(Schema schema, KafkaOptions options) {
    this.options = options;
    this.schema = schema;
    converter = new RecordConverter(schema, options);
  }

  /**
   * Appends the row of record {@code index}, unless it is to be skipped.
   *
   * @throws InputException if the record is rejected
   * @throws DecoderUnavailableException if it is to be tried again
   */
  void appendRow(int partition, RecordChunk chunk, int index, RowBatch output, VnodeRange vnodes) {
    try {
      if (chunk.getEntry(index).isOmitted()) {
        throw new InputException(
            "the record exceeds the limit of " + JsonObjectParser.MAX_TEXT_BYTES + " bytes");
      }
      converter.appendRow(partition, chunk, index, output, vnodes);
    } catch (InputException e) {
      long offset = chunk.getEntry(index).offset();
      RecordCorrection correction = RecordCorrection.locateFiles(options, partition, offset);
      String location = options.describePosition(partition, offset);
      if (correction.hasReplacement()) {
        try {
          converter.appendReplacement(
              partition, chunk, index, correction.readReplacement(), output, vnodes);
        } catch (InputException invalid) {
          throw new InputException(correction.replacementFile() + ": " + invalid.getMessage());
        }
        LOG.warn("{}: replaced the record with {}", location, correction.replacementFile());
      } else if (options.state().skippedRecords().containsRecord(partition, offset)) {
        LOG.warn("{}: skipped the record because job skip named it", location);
      } else if (correction.isSkipped()) {
        LOG.warn("{}: skipped the record because {} exists", location, correction.skipFile());
      } else {
        throw e;
      }
    }
  }

  /** Returns null for change events, whose conversion depends on earlier records. */
  @Nullable ParallelConverter createParallelConverter(int partition, VnodeRange vnodes) {
    return options.format().hasChangeEvents()
        ? null
        : new ParallelConverter(
            schema,
            partition,
            vnodes,
            () -> new RecordConverter(schema, options),
            ParallelConverter.PROCESS_PERMITS);
  }

  RecordConverter getConverter() {
    return converter;
  }

  /** See {@link RecordConverter#setFieldHistory}. */
  void setFieldHistory(int partition, FieldHistory history) {
    converter.setFieldHistory(partition, history);
  }

  SourceRecord getRecord(int partition, RecordChunk chunk, int index) {
    return converter.getRecord(partition, chunk, index);
  }
}
