package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests updates by ctid. The table has 20,000 rows, of which the sink writes 500. */
@Tag("server")
final class RowLocatorTest extends PostgresFixture {
  private static final Schema SUM_SCHEMA = createSchema(List.of("id"), "id int64", "amount int64");
  private static final int KEY_COUNT = 500;
  private static final int KEY_STEP = 40;
  private static final int ROW_COUNT = KEY_COUNT * KEY_STEP;

  @AutoClose private static PostgresServer server;

  @BeforeAll
  static void startServer() throws IOException {
    server = PostgresServer.startNew("fsync = off", "autovacuum = off");
  }

  @ParameterizedTest
  @CsvSource({"45, 5, 25", "100, 100, 101"})
  void skipsTheIndexOnlyIfPagesHaveRoom(int fillFactor, int minPercent, int maxPercent)
      throws Exception {
    SinkDriver driver = openTable("increment", fillFactor);
    int commitCount = 40;
    for (int commit = 0; commit < commitCount; commit++) {
      addAllKeys(driver, 0).commitRows();
    }
    driver.close();

    int updateCount = commitCount * KEY_COUNT;
    await().atMost(Duration.ofMinutes(1)).until(() -> readCounter("n_tup_upd") == updateCount);
    assertThat(100 * readCounter("idx_scan") / updateCount).isBetween(minPercent, maxPercent);
    if (fillFactor < 100) {
      assertThat(readCounter("n_tup_hot_upd")).isGreaterThan(updateCount * 99 / 100);
    }
    assertThat(queryColumn(server, "SELECT DISTINCT amount FROM events ORDER BY 1"))
        .containsExactly("0", String.valueOf(commitCount));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE events SET amount = amount WHERE id = 40",
        "UPDATE events SET amount = amount",
        "VACUUM FULL events",
        "CREATE TEMP TABLE copy AS TABLE events; TRUNCATE events; INSERT INTO events SELECT * FROM copy ORDER BY id DESC"
      })
  void addsEachRowOnceAfterAnotherClientHasMovedRows(String sql) throws Exception {
    SinkDriver driver = openTable("increment", 45);
    addAllKeys(driver, 0).commitRows();
    addAllKeys(driver, 0).commitRows();

    server.executeSql(sql);
    addAllKeys(driver, 0).commitRows();
    addAllKeys(driver, 0).commitRows();

    assertThat(queryColumn(server, "SELECT count(*) || ' ' || sum(amount) FROM events"))
        .containsExactly("20000 " + 4 * KEY_COUNT);
    assertThat(queryColumn(server, "SELECT count(*) FROM events WHERE amount = 4"))
        .containsExactly(String.valueOf(KEY_COUNT));
  }

  /** A catch-up moves the rows of a few known keys, and does not return their ctids. */
  @Test
  void keepsSkippingTheIndexAfterAWriteOfUnknownKeys() throws Exception {
    SinkDriver driver = openTable("increment", 45);
    addAllKeys(driver, 0).commitRows();
    for (long id = 1; id < ROW_COUNT; id += KEY_STEP) {
      driver.addRow(0, id, 1L);
    }
    driver.addRow(0, 0L, 1L).addRow(0, 40L, 1L).addRow(0, 80L, 1L).addRow(0, 120L, 1L).commitRows();
    addAllKeys(driver, 0).commitRows();
    driver.close();

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> readCounter("n_tup_upd") >= 3 * KEY_COUNT + 4);
    assertThat(readCounter("idx_scan")).isLessThan(5 * KEY_COUNT / 2);
  }

  /** Each connection makes the other's ctids stale. A deadlock would fail a commit. */
  @Test
  void addsEachRowOnceWhileAnotherConnectionUpdatesTheSameKeys() throws Exception {
    List<SinkDriver> drivers =
        List.of(
            openTable("increment", 45),
            openVnodeDriver(createSumOptions("increment"), SUM_SCHEMA, 1));
    int commitCount = 30;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> results = new ArrayList<>();
      for (int index = 0; index < drivers.size(); index++) {
        int vnode = index;
        results.add(
            executor.submit(
                () -> {
                  for (int commit = 0; commit < commitCount; commit++) {
                    addAllKeys(drivers.get(vnode), vnode).commitRows();
                  }
                  return true;
                }));
      }
      for (Future<?> result : results) {
        result.get();
      }
    }

    assertThat(queryColumn(server, "SELECT DISTINCT amount FROM events ORDER BY 1"))
        .containsExactly("0", String.valueOf(2 * commitCount));
  }

  /** Deletes and dead letters leave single stale ctids, which do not suspend the lookups. */
  @Test
  void matchesAModelAcrossDeletesAndDeadLetters() throws Exception {
    long seed = Long.getLong("seed", System.nanoTime());
    SplittableRandom random = new SplittableRandom(seed);
    SinkDriver driver = openTable("upsert", 45);
    Map<Long, Long> model = new TreeMap<>();
    for (int commit = 0; commit < 40; commit++) {
      long specialId = (long) KEY_STEP * random.nextInt(KEY_COUNT);
      for (long id = 0; id < ROW_COUNT; id += KEY_STEP) {
        long amount = random.nextInt(1, 1000);
        if (id == specialId && commit % 3 == 0) {
          driver.addChange(Operation.DELETE, 0, id, amount);
          model.remove(id);
        } else if (id == specialId && commit > 30) {
          driver.addRow(0, id, -amount);
        } else {
          driver.addRow(0, id, amount);
          model.put(id, amount);
        }
      }
      driver.commitRows();

      assertThat(
              queryColumn(
                  server, "SELECT id || '=' || amount FROM events WHERE amount > 0 ORDER BY id"))
          .as("seed %d", seed)
          .isEqualTo(model.entrySet().stream().map(String::valueOf).toList());
    }
  }

  private SinkDriver openTable(String mode, int fillFactor) throws SQLException, SinkException {
    server.executeSql(
        """
        DROP SCHEMA public CASCADE; CREATE SCHEMA public;
        CREATE TABLE events (id bigint PRIMARY KEY, amount bigint CHECK (amount >= 0)) WITH (fillfactor = %d);
        INSERT INTO events SELECT generate_series(0, 19999), 0; ANALYZE events
        """
            .formatted(fillFactor));
    return openVnodeDriver(createSumOptions(mode), SUM_SCHEMA, 0);
  }

  private static ConnectorOptions createSumOptions(String mode) {
    return createOptions(server.getPort())
        .withOption("mode", mode)
        .withOption("buffer_size", "4MiB")
        .withOption("dead_letter_table", "letters");
  }

  private static SinkDriver addAllKeys(SinkDriver driver, int vnode) {
    for (long id = 0; id < ROW_COUNT; id += KEY_STEP) {
      driver.addRow(vnode, id, 1L);
    }
    return driver;
  }

  private static int readCounter(String name) throws SQLException {
    return Integer.parseInt(
        queryColumn(server, "SELECT " + name + " FROM pg_stat_user_tables WHERE relname = 'events'")
            .getFirst());
  }
}
