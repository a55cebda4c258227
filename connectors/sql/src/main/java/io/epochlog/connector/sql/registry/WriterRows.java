package io.epochlog.connector.sql.registry;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.progress.ProgressRow;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.Connection;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The records of sinks in one progress table. They are stored there because every sink's role may
 * write that table, and every backup has it.
 *
 * <p>The {@code sink_id} of these rows is {@link #PREFIX} and the sink's id, both vnodes are one
 * negative index, and {@code positions} is a message. Index -1 has the job's input as a {@link
 * JobRecord}. Each lower index has the {@link WriterRecord} of one table of the sink. The rows of
 * {@code SqlShardRegistry} have the same form with another prefix.
 */
public record WriterRows(Connection connection, TableName table) {
  static final String PREFIX = "writer/";
  public static final int INPUT_INDEX = -1;
  public static final int COMPLETE_REGISTRATION_INDEX = -3;
  private static final int REGISTRATION_INDEX = -2;
  private static final String REGISTRATION_PREFIX = "shards/";

  /** One {@link WriterRecord}. */
  public record Row(int index, WriterRecord record, boolean isFenced) {}

  /** Returns the table of {@code record}, which is stored in {@code progressTable}. */
  public static TableName getTable(WriterRecord record, TableName progressTable) {
    return new TableName(
        record.getSchemaName().isEmpty() ? progressTable.schema() : record.getSchemaName(),
        record.getTableName());
  }

  public List<Row> readAllRows() throws SQLException {
    return readRows("sink_id LIKE ?", PREFIX + "%");
  }

  /** Returns the ids and the table of each record, without anything about its job. */
  public List<WriterRecord> readPublicRecords() throws SQLException {
    return readAllRows().stream()
        .map(Row::record)
        .map(
            record ->
                WriterRecord.newBuilder()
                    .setSinkId(record.getSinkId())
                    .setLogId(record.getLogId())
                    .setSchemaName(record.getSchemaName())
                    .setTableName(record.getTableName())
                    .addAllTableIds(record.getTableIdsList())
                    .setProgressTableName(record.getProgressTableName())
                    .addAllProgressTableIds(record.getProgressTableIdsList())
                    .setTableMarker(record.getTableMarker())
                    .addAllPartitions(record.getPartitionsList())
                    .setMatchedByName(record.getMatchedByName())
                    .build())
        .toList();
  }

  /** Returns the records of one sink, newest first. */
  public List<Row> readRows(SinkId sinkId) throws SQLException {
    return readRows("sink_id = ?", PREFIX + sinkId);
  }

  private List<Row> readRows(String filter, String parameter) throws SQLException {
    return Statements.queryRows(
            connection,
            "SELECT start_vnode, positions, generation FROM %s WHERE %s AND start_vnode < %d"
                .formatted(table, filter, INPUT_INDEX),
            row ->
                new Row(
                    row.getInt(1),
                    parseMessage(WriterRecord.parser(), row.getBytes(2)),
                    row.getLong(3) >= ProgressFence.FENCED_GENERATION),
            parameter)
        .stream()
        .sorted(Comparator.comparingLong(row -> -row.record().getOrdinal()))
        .toList();
  }

  public Optional<JobRecord> readInput(SinkId sinkId) throws SQLException {
    return Statements.queryRows(
            connection,
            "SELECT positions FROM %s WHERE sink_id = ? AND start_vnode = %d"
                .formatted(table, INPUT_INDEX),
            row -> parseMessage(JobRecord.parser(), row.getBytes(1)),
            PREFIX + sinkId)
        .stream()
        .findFirst();
  }

  /** Stores the source options and the offsets of {@code job}. */
  public void writeInput(SinkId sinkId, JobRecord job) throws SQLException {
    writeRow(PREFIX + sinkId, INPUT_INDEX, job.toBuilder().clearTargets().build().toByteArray());
  }

  public void writeRecord(int index, WriterRecord record) throws SQLException {
    writeRow(PREFIX + record.getSinkId(), index, record.toByteArray());
  }

  public List<Row> readRegistrations() throws SQLException {
    return readRows("sink_id LIKE ?", REGISTRATION_PREFIX + "%");
  }

  public void writeRegistration(WriterRecord record, boolean isComplete) throws SQLException {
    writeRow(
        REGISTRATION_PREFIX + record.getSinkId(),
        isComplete ? COMPLETE_REGISTRATION_INDEX : REGISTRATION_INDEX,
        record.toByteArray());
  }

  private void writeRow(String rowId, int index, byte[] message) throws SQLException {
    Statements.executeUpdate(
        connection,
        """
        INSERT INTO %s (sink_id, start_vnode, end_vnode, generation, commit_count, last_epoch,
          sequence_sum, initial_column_count, format_version, positions)
        VALUES (?, ?, ?, 0, 0, 0, 0, 0, %d, ?)
        ON CONFLICT (sink_id, start_vnode) DO UPDATE SET positions = excluded.positions
        """
            .formatted(table, ProgressRow.FORMAT_VERSION),
        rowId,
        index,
        index,
        message);
  }

  private <T> T parseMessage(Parser<T> parser, byte[] bytes) throws SQLException {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new SQLDataException(
          "a row of %s whose sink_id starts with %s or %s is malformed; restore or delete it"
              .formatted(table, PREFIX, REGISTRATION_PREFIX),
          "22000",
          e);
    }
  }
}
