package io.epochlog.system.operations;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The backlog of mode increment reaches PostgreSQL as one change for each key. */
@Tag("wall-clock")
class CombiningIT extends WarehouseFixture {
  private static final int KEY_COUNT = 50;
  private static final String JOB =
      """
      name: events
      parallelism: 2
      vnodes: 16
      checkpoint_interval: 100ms
      backlog_cap: 1GiB
      schema: {key: [id], columns: [{name: id, type: int64}, {name: amount, type: int64}]}
      source: {type: file, path: input.jsonl, rows_per_second: 4000}
      """;

  @Test
  void writesEachKeyOnceAfterAPauseInWhichAColumnWasAdded() throws Exception {
    executeSql(
        url,
        """
        CREATE TABLE events (id bigint PRIMARY KEY, amount bigint, write_count integer);
        CREATE FUNCTION count_write() RETURNS trigger LANGUAGE plpgsql
          AS $$BEGIN NEW.write_count = coalesce(OLD.write_count, 0) + 1; RETURN NEW; END$$;
        CREATE TRIGGER on_write BEFORE INSERT OR UPDATE ON events
          FOR EACH ROW EXECUTE FUNCTION count_write()
        """);
    // The source waits at the unknown field, so rows follow the new column however late it comes.
    writeIncrements(index -> index > ROW_COUNT / 2 ? index + ", \"fee\": null" : "" + index);
    submitSink(url, "");
    waitForCommit();
    cluster.runCommand("sink", "pause", "events", "warehouse");
    cluster.waitForJob(
        "half of the rows", job -> job.getInputRejected() && job.getSavedRows() > ROW_COUNT / 2);
    String countSql = "SELECT coalesce(sum(write_count), 0) FROM events";
    int earlierWriteCount = Integer.parseInt(executeSql(url, countSql).getFirst());
    cluster.runCommand("job", "add-column", "events", "fee", "int64");
    cluster.waitForJob("all rows", job -> job.getSavedRows() == ROW_COUNT);

    cluster.runCommand("sink", "resume", "events", "warehouse");

    assertSums(url, -1);
    assertThat(executeSql(url, "SELECT count(fee) FROM events")).containsExactly("0");
    // The last epochs may be read after the first transaction.
    assertThat(Integer.parseInt(executeSql(url, countSql).getFirst()) - earlierWriteCount)
        .isBetween(KEY_COUNT, 10 * KEY_COUNT);
  }

  @Test
  void deadLettersOnlyTheRowThatSpoilsItsKeysSum() throws Exception {
    executeSql(
        url, "CREATE TABLE events (id bigint PRIMARY KEY, amount bigint CHECK (amount >= 0))");
    submitIncrements(url, "dead_letter_table: rejects", ROW_COUNT / 2);
    cluster.runCommand("sink", "pause", "events", "warehouse");
    cluster.waitForJob("all rows", job -> job.getSavedRows() == ROW_COUNT);

    cluster.runCommand("sink", "resume", "events", "warehouse");

    assertSums(url, ROW_COUNT / 2);
    assertThat(executeSql(url, "SELECT row_json FROM rejects"))
        .containsExactly("{\"id\":0,\"amount\":" + Integer.MIN_VALUE + "}");
  }

  @Test
  void deliversTheCommitsThatAPromotedStandbyLacks() throws Exception {
    try (PostgresServer primary = PostgresServer.startNew();
        PostgresServer standby = primary.startStandby()) {
      submitIncrements(WarehouseFailoverIT.getUrl(primary, standby), "", -1);
      waitForCommit();
      WarehouseFailoverIT.stopReplication(standby);
      long savedRowCount = cluster.getJob().getSavedRows();
      cluster.waitForJob(
          "a commit that the standby lacks",
          job -> job.getSinks(0).getCommittedRows() > Math.min(savedRowCount, ROW_COUNT - 1));
      primary.stopImmediately();
      cluster.waitForJob("all rows", job -> job.getSavedRows() == ROW_COUNT);

      standby.promoteStandby();

      assertSums(standby.getUrl(), -1);
    }
  }

  /**
   * Row N adds N to its key, except the row at {@code invalidIndex}, which makes the sum negative.
   */
  private void submitIncrements(String targetUrl, String sinkOptions, int invalidIndex)
      throws IOException {
    writeIncrements(index -> "" + (index == invalidIndex ? Integer.MIN_VALUE : index));
    submitSink(targetUrl, sinkOptions);
  }

  /** {@code formatAmount} gives a row's amount and any further fields. */
  private void writeIncrements(IntFunction<String> formatAmount) throws IOException {
    writeFile(
        "input.jsonl",
        IntStream.range(0, ROW_COUNT)
            .mapToObj(
                index ->
                    "{\"id\": %d, \"amount\": %s}\n"
                        .formatted(index % KEY_COUNT, formatAmount.apply(index)))
            .collect(joining()));
  }

  private void submitSink(String targetUrl, String sinkOptions) throws IOException {
    submitJob(
        JOB
            + "sinks: ["
            + formatSink("warehouse", targetUrl, "table: events, mode: increment, " + sinkOptions)
            + "]");
  }

  private void assertSums(String targetUrl, int invalidIndex) throws SQLException {
    waitForCompletion("events");
    long[] sums = new long[KEY_COUNT];
    IntStream.range(0, ROW_COUNT)
        .filter(index -> index != invalidIndex)
        .forEach(index -> sums[index % KEY_COUNT] += index);
    assertThat(executeSql(targetUrl, "SELECT amount FROM events ORDER BY id"))
        .isEqualTo(Arrays.stream(sums).mapToObj(Long::toString).toList());
  }
}
