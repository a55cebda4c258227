package io.epochlog.connector.flink;

import io.epochlog.client.embedded.LogWriter;
import io.epochlog.client.embedded.PendingCut;
import io.epochlog.core.row.RowBuilder;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.flink.api.common.TaskInfo;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.metrics.Counter;

/** Writes one subtask's vnodes and stages a cut at each barrier. It has no Flink state. */
final class SubtaskWriter<T> implements CommittingSinkWriter<T, WriterCut> {
  private final LogLease log;
  private final KeySelector<T, ?> keySelector;
  private final RowMapper<T> mapper;
  private final BiConsumer<T, RowBuilder> columns;
  private final KeyPartitioning partitioning;
  private final Counter sentRecords;
  private final LogWriter writer;
  private boolean inputEnded;

  /** Takes ownership of {@code log}. */
  SubtaskWriter(
      LogLease log,
      WriterInitContext context,
      KeySelector<T, ?> keySelector,
      RowMapper<T> mapper) {
    this.log = log;
    this.keySelector = keySelector;
    this.mapper = mapper;
    columns = mapper::setColumns;
    TaskInfo task = context.getTaskInfo();
    partitioning =
        new KeyPartitioning(
            log.getClient().getVnodes(),
            task.getMaxNumberOfParallelSubtasks(),
            task.getNumberOfParallelSubtasks(),
            task.getIndexOfThisSubtask());
    sentRecords = context.metricGroup().getNumRecordsSendCounter();
    writer = log.getClient().openWriter(partitioning.getVnodes());
  }

  @Override
  public void write(T record, Context context) throws IOException, InterruptedException {
    Object key;
    try {
      key = keySelector.getKey(record);
    } catch (Exception failure) {
      throw new IOException("the key selector failed", failure);
    }
    writer.writeRow(mapper.getOperation(record), partitioning.computeVnode(key), record, columns);
    sentRecords.inc();
  }

  /** Flink calls {@link #prepareCommit} next, which does the work. */
  @Override
  public void flush(boolean endOfInput) {
    inputEnded = endOfInput;
  }

  @Override
  public Collection<WriterCut> prepareCommit() throws InterruptedException {
    if (inputEnded) {
      // Without checkpoints, nothing else would wait before the commit and the close.
      return List.of(new WriterCut(writer.stageCut(), partitioning.getKeyGroupCount()));
    }
    PendingCut pending = writer.beginStaging();
    return List.of(
        new WriterCut(pending.cut(), partitioning.getKeyGroupCount(), pending.staging()));
  }

  @Override
  public void close() {
    try (log) {
      writer.close();
    }
  }
}
