package io.epochlog.connector.iceberg;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one sink task's rows of one range of epochs to Parquet files, which no snapshot has yet.
 * One file is open at a time, and the rows of other partitions wait in a {@link PartitionBuffer},
 * which overflows to a {@link PartitionSpill}.
 */
final class FileStager {
  /**
   * A table bucket accepts only Iceberg's pattern of names. Iceberg itself writes no leading zero.
   */
  static final String MANIFEST_SUFFIX = "-m00.avro";

  private static final Logger LOG = LoggerFactory.getLogger(FileStager.class);

  /** A full buffer with less than this for each partition goes to the spill file. */
  private static final long MIN_FLUSH_BYTES_PER_PARTITION = 1L << 20;

  private static final long MAX_SPILL_BYTES = 128L << 20;

  private final Table table;
  private final DictionaryAdvisor dictionaries;
  private final Supplier<WriterMemory> memory;
  private final Runnable progressListener;
  private final RowView view;
  private final PartitionKey partition;
  private final PartitionKey nextPartition;
  private final OutputFileFactory fileNames;
  private final long targetFileBytes;
  private final String manifestLocation;
  private final boolean isOnS3;
  private final PartitionBuffer buffer = new PartitionBuffer();
  private final List<String> locations = new ArrayList<>();
  private final List<DataFile> closedFiles = new ArrayList<>();

  /** The partition of {@link #writer}. The buffer has none of its rows. */
  private @Nullable PartitionKey openPartition;

  private @Nullable DataWriter<RowView> writer;
  private @Nullable BatchWriter columns;
  private @Nullable PartitionSpill spill;
  private boolean hasRows;

  /** The files follow the present metadata of {@code liveTable}, whatever a later refresh finds. */
  FileStager(
      Table liveTable,
      RowView view,
      SinkClaim claim,
      DictionaryAdvisor dictionaries,
      Supplier<WriterMemory> memory,
      Runnable progressListener) {
    this.progressListener = progressListener;
    TableOperations operations = ((HasTableOperations) liveTable).operations();
    manifestLocation = operations.metadataFileLocation(UUID.randomUUID() + MANIFEST_SUFFIX);
    table =
        new BaseTable(
            new StaticTableOperations(
                operations.current(), liveTable.io(), liveTable.locationProvider()),
            liveTable.name());
    this.view = view;
    this.dictionaries = dictionaries;
    this.memory = memory;
    isOnS3 =
        WarehouseFileIo.isS3Location(table.locationProvider().newDataLocation("file"))
            || WarehouseFileIo.isS3Location(manifestLocation);
    partition = new PartitionKey(table.spec(), table.schema());
    nextPartition = partition.copy();
    fileNames =
        OutputFileFactory.builderFor(table, claim.vnodes().start(), claim.generation().value())
            .format(FileFormat.PARQUET)
            .build();
    targetFileBytes =
        PropertyUtil.propertyAsLong(
            table.properties(),
            TableProperties.WRITE_TARGET_FILE_SIZE_BYTES,
            TableProperties.WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT);
  }

  boolean isOnS3() {
    return isOnS3;
  }

  /** Builds the writer of an unpartitioned table. It creates its file with the first row group. */
  void prepareWriter() throws IOException {
    if (partition.size() == 0) {
      openPartition = partition;
      getWriter();
    }
  }

  void writeRows(RowBatch rows) throws SinkException, IOException {
    view.validateBatch(rows);
    hasRows |= !rows.isEmpty();
    for (int row = 0; row < rows.getRowCount(); ) {
      int runEnd = selectPartition(rows, row);
      if (openPartition == null) {
        openPartition = partition.copy();
      }
      if (partition.equals(openPartition)) {
        writeRun(rows, row, runEnd);
      } else {
        buffer.addRows(partition, rows, row, runEnd);
      }
      row = runEnd;
    }
    buffer.finishBatch();
    limitBuffer(rows.getSchema());
    closeFileIfFull();
  }

  /** Closes the files, and returns their description, which is empty without rows. */
  byte[] finishFiles() throws IOException {
    if (!hasRows) {
      discardFiles();
      return new byte[0];
    }
    flushBuffer();
    closeFile();
    locations.add(manifestLocation);
    try {
      return StagedFiles.writeManifest(
              closedFiles, table.spec(), table.io().newOutputFile(manifestLocation))
          .encodeDescription();
    } catch (RuntimeException failure) {
      throw RowFailures.hideValues(failure, "describe the data files", table.spec());
    }
  }

  /** Deletes the files, as far as possible. No description of them may have left the connection. */
  void discardFiles() {
    try {
      try (PartitionSpill _ = spill) {
        closeFile();
      } finally {
        locations.forEach(table.io()::deleteFile);
      }
    } catch (IOException | RuntimeException failure) {
      LOG.warn(
          "uncommitted files of table {} may remain: {}",
          table.name(),
          failure.getClass().getName());
    }
  }

  /** Sets {@link #partition} to that of {@code firstRow}, and returns the next row of another. */
  private int selectPartition(RowBatch rows, int firstRow) {
    int rowCount = rows.getRowCount();
    if (partition.size() == 0) {
      return rowCount;
    }
    view.selectRow(rows, firstRow, rowCount);
    try {
      partition.partition(view);
      checkDecimalPrecision();
      for (view.advanceRow(); view.getRow() < rowCount; view.advanceRow()) {
        nextPartition.partition(view);
        if (!nextPartition.equals(partition)) {
          break;
        }
      }
      return view.getRow();
    } catch (RuntimeException failure) {
      throw describeRowFailure(failure);
    }
  }

  /** Truncation rounds down, so it can give a negative decimal one digit more than its type. */
  private void checkDecimalPrecision() {
    List<Types.NestedField> fields = table.spec().partitionType().fields();
    for (int index = 0; index < fields.size(); index++) {
      if (fields.get(index).type() instanceof Types.DecimalType type
          && partition.get(index, Object.class) instanceof BigDecimal value) {
        checkArgument(
            value.precision() <= type.precision(), "the partition value exceeds %s", type);
      }
    }
  }

  private void writeRun(RowBatch rows, int startRow, int endRow) throws IOException {
    DataWriter<RowView> output = getWriter();
    try {
      for (view.selectRow(rows, startRow, endRow); view.getRow() < endRow; view.advanceRow()) {
        output.write(view);
      }
    } catch (RuntimeException failure) {
      throw describeRowFailure(failure);
    }
  }

  private RuntimeException describeRowFailure(RuntimeException failure) {
    RowBatch rows = view.getRows();
    String action =
        "write the row at vnode %d, sequence %d"
            .formatted(rows.getVnode(view.getRow()), rows.getSequence(view.getRow()));
    return RowFailures.hideValues(failure, action, table.spec());
  }

  private void limitBuffer(Schema schema) throws IOException {
    long limitBytes = memory.get().getBufferBytes();
    if (buffer.getRetainedBytes() + (spill == null ? 0 : spill.getRetainedBytes()) <= limitBytes) {
      return;
    }
    if (spill == null
        && buffer.getRetainedBytes() < MIN_FLUSH_BYTES_PER_PARTITION * buffer.getPartitionCount()) {
      spill = new PartitionSpill(schema);
    }
    if (spill != null) {
      spillBuffer(spill);
    }
    if (spill == null
        || spill.getFileBytes() > MAX_SPILL_BYTES
        || spill.getRetainedBytes() > limitBytes / 2) {
      flushBuffer();
    }
  }

  private void spillBuffer(PartitionSpill target) throws IOException {
    for (Map.Entry<PartitionKey, List<PartitionBuffer.Run>> entry : buffer.removePartitions()) {
      target.writeSegment(entry.getKey(), entry.getValue());
    }
  }

  private void flushSpill(PartitionSpill source) throws IOException {
    try (source) {
      spillBuffer(source);
      for (PartitionKey key : source.getPartitions()) {
        closeFile();
        openPartition = key;
        source.readRows(
            key,
            rows -> {
              writeRun(rows, 0, rows.getRowCount());
              closeFileIfFull();
              progressListener.run();
            });
      }
    }
  }

  /** Writes all waiting rows. Without a spill file, the largest partition's file stays open. */
  private void flushBuffer() throws IOException {
    if (spill != null) {
      flushSpill(spill);
      spill = null;
    }

    for (Map.Entry<PartitionKey, List<PartitionBuffer.Run>> entry : buffer.removePartitions()) {
      closeFile();
      openPartition = entry.getKey();
      for (PartitionBuffer.Run run : entry.getValue()) {
        writeRun(run.rows(), run.startRow(), run.endRow());
      }
    }
  }

  private DataWriter<RowView> getWriter() throws IOException {
    if (writer == null) {
      // No partition directory: its name would hold row values, and errors and logs quote paths.
      OutputFile file = fileNames.newOutputFile().encryptingOutputFile();
      locations.add(file.location());
      writer = ParquetClassLoader.buildWriter(() -> createBuilder(file));
    }
    return writer;
  }

  /**
   * Parquet orders UUIDs as unsigned numbers, and Iceberg's Java reader compares their bounds as
   * signed ones. It would skip files and row groups that match a filter.
   */
  private Map<String, String> listOmittedStatistics() {
    return table.schema().columns().stream()
        .filter(field -> field.type().typeId() == Type.TypeID.UUID)
        .collect(
            Collectors.toMap(
                field -> TableProperties.PARQUET_COLUMN_STATS_ENABLED_PREFIX + field.name(),
                _ -> "false"));
  }

  private Parquet.DataWriteBuilder createBuilder(OutputFile file) {
    String chunkRowCount = Integer.toString(BatchWriter.CHUNK_ROW_COUNT);
    return Parquet.writeData(file)
        .setAll(dictionaries.getProperties(table.schema()))
        .forTable(table)
        .setAll(listOmittedStatistics())
        .setAll(memory.get().getParquetProperties(table))
        .setAll(ParquetClassLoader.replaceMissingCodec(table.properties()))
        .set(TableProperties.PARQUET_ROW_GROUP_CHECK_MIN_RECORD_COUNT, chunkRowCount)
        .set(TableProperties.PARQUET_ROW_GROUP_CHECK_MAX_RECORD_COUNT, chunkRowCount)
        .set(TableProperties.PARQUET_ROW_GROUP_SIZE_TRACK_UNCOMPRESSED, "false")
        .withPartition(openPartition)
        .createWriterFunc(
            (schema, fileSchema) -> {
              columns = new BatchWriter(schema, fileSchema, view);
              return columns;
            });
  }

  /** A row group ends only after a whole chunk, so only closing the file frees very large rows. */
  private void closeFileIfFull() throws IOException {
    if (writer != null
        && (writer.length() > targetFileBytes
            || requireNonNull(columns).getBufferedBytes()
                > memory.get().getMaxRowGroupBytes(table))) {
      closeFile();
    }
  }

  private void closeFile() throws IOException {
    DataWriter<RowView> closing = writer;
    if (closing == null) {
      return;
    }
    writer = null;
    columns = null;
    try {
      closing.close();
    } catch (RuntimeException failure) {
      throw RowFailures.hideValues(failure, "finish a data file", table.spec());
    }
    if (hasRows) {
      closedFiles.add(closing.toDataFile());
      dictionaries.recordFile(table.schema(), closing.toDataFile());
      progressListener.run();
    }
  }
}
