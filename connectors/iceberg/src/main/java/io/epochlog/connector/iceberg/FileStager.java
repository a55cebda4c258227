package io.epochlog.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.CloseableGroup;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.util.PropertyUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one lane's rows of one range of epochs to Parquet files, which no snapshot has yet. */
final class FileStager {
  private static final Logger LOG = LoggerFactory.getLogger(FileStager.class);

  /** Iceberg's default of 128 MiB for each lane would exceed a worker's heap. */
  private static final long DEFAULT_ROW_GROUP_BYTES = 16L << 20;

  /**
   * Each row group hashes a column's values until its dictionary is this large. Iceberg's default
   * of 2 MiB took 60% more CPU for the same file size; see journal/coordinated-commit.md.
   */
  private static final long DEFAULT_DICTIONARY_BYTES = 64L << 10;

  /** With more partitions in a range than these limits allow, the largest file is closed early. */
  private static final int MAX_OPEN_FILE_COUNT = 32;

  private static final long MAX_OPEN_PARTITION_BYTES = 32L << 20;

  private final Table table;
  private final DictionaryAdvisor dictionaries;
  private final RowView view;
  private final PartitionKey partition;
  private final PartitionKey nextPartition;
  private final OutputFileFactory fileNames;
  private final long targetFileBytes;
  private final Map<PartitionKey, DataWriter<RowView>> openWriters = new LinkedHashMap<>();
  private final List<String> locations = new ArrayList<>();
  private final List<DataFile> closedFiles = new ArrayList<>();
  private boolean hasRows;

  FileStager(Table table, Schema schema, SinkClaim claim, DictionaryAdvisor dictionaries) {
    this.table = table;
    this.dictionaries = dictionaries;
    view = new RowView(table, schema);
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

  /** Builds the writer of an unpartitioned table. It creates its file with the first row group. */
  void prepareWriter() throws IOException {
    if (partition.size() == 0) {
      getWriter();
    }
  }

  void writeRows(RowBatch rows) throws SinkException, IOException {
    view.selectBatch(rows);
    hasRows |= !rows.isEmpty();
    for (int row = 0; row < rows.getRowCount(); ) {
      int runEnd = selectPartition(row, rows.getRowCount());
      DataWriter<RowView> writer = getWriter();
      for (; row < runEnd; row++) {
        view.selectRow(row, runEnd);
        writer.write(view);
      }
    }
    long limitBytes =
        openWriters.size() > 1
            ? Math.min(targetFileBytes, MAX_OPEN_PARTITION_BYTES)
            : targetFileBytes;
    if (openWriters.values().stream().mapToLong(DataWriter::length).sum() > limitBytes) {
      closeLargestFile();
    }
  }

  /** Closes the files, and returns their description, which is empty without rows. */
  byte[] finishFiles() throws IOException {
    if (!hasRows) {
      discardFiles();
      return new byte[0];
    }
    while (!openWriters.isEmpty()) {
      closeLargestFile();
    }
    return StagedFiles.encodeFiles(closedFiles, table.specs());
  }

  /** Deletes the files, as far as possible. No description of them may have left the connection. */
  void discardFiles() {
    try (CloseableGroup steps = new CloseableGroup()) {
      steps.setSuppressCloseFailure(true);
      openWriters.values().forEach(steps::addCloseable);
      locations.forEach(location -> steps.addCloseable(() -> table.io().deleteFile(location)));
    } catch (IOException failure) {
      LOG.warn("uncommitted files of table {} remain: {}", table.name(), failure.toString());
    }
  }

  /** Sets {@link #partition} to that of {@code firstRow}, and returns the next row of another. */
  private int selectPartition(int firstRow, int rowCount) {
    if (partition.size() == 0) {
      return rowCount;
    }
    view.selectRow(firstRow, rowCount);
    partition.partition(view);
    int row = firstRow + 1;
    for (; row < rowCount; row++) {
      view.selectRow(row, rowCount);
      nextPartition.partition(view);
      if (!nextPartition.equals(partition)) {
        break;
      }
    }
    return row;
  }

  private DataWriter<RowView> getWriter() throws IOException {
    DataWriter<RowView> writer = openWriters.get(partition);
    if (writer == null) {
      if (openWriters.size() == MAX_OPEN_FILE_COUNT) {
        closeLargestFile();
      }
      PartitionKey key = partition.copy();
      writer = openFile(key);
      openWriters.put(key, writer);
    }
    return writer;
  }

  private DataWriter<RowView> openFile(PartitionKey key) throws IOException {
    OutputFile file =
        (key.size() > 0 ? fileNames.newOutputFile(key) : fileNames.newOutputFile())
            .encryptingOutputFile();
    locations.add(file.location());
    return ParquetClassLoader.buildWriter(() -> createBuilder(file, key));
  }

  private Parquet.DataWriteBuilder createBuilder(OutputFile file, PartitionKey key) {
    String chunkRowCount = Integer.toString(BatchWriter.CHUNK_ROW_COUNT);
    return Parquet.writeData(file)
        .set(TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, Long.toString(DEFAULT_ROW_GROUP_BYTES))
        .set(TableProperties.PARQUET_DICT_SIZE_BYTES, Long.toString(DEFAULT_DICTIONARY_BYTES))
        .setAll(dictionaries.getProperties(table.schema()))
        .forTable(table)
        .set(TableProperties.PARQUET_ROW_GROUP_CHECK_MIN_RECORD_COUNT, chunkRowCount)
        .set(TableProperties.PARQUET_ROW_GROUP_CHECK_MAX_RECORD_COUNT, chunkRowCount)
        .withPartition(key)
        .createWriterFunc((schema, fileSchema) -> new BatchWriter(schema, fileSchema, view));
  }

  private void closeLargestFile() throws IOException {
    PartitionKey largest =
        Collections.max(
                openWriters.entrySet(),
                Comparator.comparingLong(entry -> entry.getValue().length()))
            .getKey();
    DataWriter<RowView> writer = requireNonNull(openWriters.remove(largest));
    writer.close();
    closedFiles.add(writer.toDataFile());
    dictionaries.recordFile(table.schema(), writer.toDataFile());
  }
}
