package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.runtime.util.EnvironmentInformation;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.PlanReference;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The changelog that the SQL sink saves for a table with a primary key. */
@Timeout(300)
@Tag("oldest-flink")
class SqlRetractionIT extends SqlRetractionFixture {
  private static final String SUMS = "SELECT id, SUM(total), SUM(fees) FROM changes GROUP BY id";
  private static final String LIMITED_TOTALS =
      """
        SELECT a.id, a.total, b.fees FROM (SELECT id, SUM(total) AS total FROM changes GROUP BY id) a
        JOIN (SELECT id, MAX(fees) AS fees FROM changes GROUP BY id) b ON a.id = b.id WHERE a.total <= b.fees
        """;
  private static final String COPY_WITH_EMPTY_TOP_N =
      """
        SELECT * FROM changes UNION ALL
        SELECT id, total, id_rank FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY total DESC) AS id_rank
          FROM changes WHERE id < 0) WHERE id_rank <= 3
        """;
  private static final String TOP_N_BY_FEES =
      """
        SELECT id, total, id_rank FROM (SELECT *,
          ROW_NUMBER() OVER (PARTITION BY fees ORDER BY total DESC) AS id_rank FROM changes) WHERE id_rank <= 2
        """;

  @Test
  void joinRetractsARowThatStopsMeetingItsCondition() throws Exception {
    setInserts("+I[1, 60, 100]", "+I[2, 60, 100]", "+I[1, 60, 100]", "+I[2, 10, 100]");

    runAndStop(COLUMNS, LIMITED_TOTALS, 2);
    runToEnd(COLUMNS, "", LIMITED_TOTALS);

    assertThat(readCurrentRows()).containsExactly("[2, 70, 100]");
  }

  @Test
  void planOfRelease04RetractsARowThatStopsMeetingAJoinCondition() throws Exception {
    setInserts("+I[1, 60, 100]", "+I[1, 60, 100]");
    String options = ", 'plan-version' = '0.4'";
    stopAtIndex(startJob(COLUMNS, options, LIMITED_TOTALS, 1), 1);
    runToEnd(COLUMNS, options, LIMITED_TOTALS);
    List<String> rows = readCurrentRows();

    ExpectedFailure.assertFailsWith("[1, 60, 100]", () -> assertThat(rows).isEmpty());
  }

  /** An outer join sends each update as a delete and an insert. */
  @Test
  void updateBehindAnOuterJoinStaysAnUpdate() throws Exception {
    setInserts("+I[1, 60, 5]", "+I[1, 10, 7]");

    runToEnd(
        COLUMNS,
        "",
        """
        SELECT a.id, a.total, b.fees FROM (SELECT id, SUM(total) AS total FROM changes GROUP BY id) a
        LEFT JOIN (SELECT id, MAX(fees) AS fees FROM changes GROUP BY id) b ON a.id = b.id
        """);

    assertThat(readCurrentRows()).containsExactly("[1, 70, 7]");
    assertThat(readLog()).noneMatch(change -> change.startsWith("-D"));
  }

  /** A key that moves up gets its new rank before the former one is retracted. */
  @Test
  void topNRetractsDisplacedRows() throws Exception {
    setInserts(
        "+I[1, 10, 0]",
        "+I[2, 20, 0]",
        "+I[3, 30, 0]",
        "+I[4, 40, 0]",
        "+I[2, 30, 0]",
        "+I[4, -35, 0]");

    runToEnd(
        COLUMNS,
        "",
        """
        SELECT id, total, id_rank FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY total DESC) AS id_rank
          FROM (SELECT id, SUM(total) AS total FROM changes GROUP BY id)) WHERE id_rank <= 3
        """);

    assertThat(readCurrentRows())
        .containsExactlyInAnyOrder("[2, 50, 1]", "[3, 30, 2]", "[1, 10, 3]");
    assertThat(readLog())
        .filteredOn(change -> change.contains("[4,"))
        .last()
        .asString()
        .startsWith("-D");
  }

  /**
   * The input repeats the changelog of a Top-N whose state has expired, so the test does not wait
   * for a TTL. The Top-N of the plan has no input.
   */
  @Test
  void topNWithStateTtlDeletesAKeyThatWasInsertedAgain() throws Exception {
    configuration.setString("table.exec.state.ttl", "1h");
    configuration.setString("table.exec.sink.upsert-materialize", "NONE");
    configuration.setString("parallelism.default", "1");
    changes =
        List.of(
            "+I[1, 10, 0]",
            "+I[1, 11, 0]",
            "-D[1, 11, 0]",
            "+I[2, 20, 0]",
            "+I[2, 20, 0]",
            "-D[2, 20, 0]",
            "+I[3, 30, 0]",
            "+U[3, 31, 0]",
            "-U[3, 31, 0]",
            "+I[4, 40, 0]",
            "+I[4, 41, 0]",
            "-D[4, 40, 0]",
            "+I[5, 50, 0]",
            "+U[5, 50, 0]",
            "-U[5, 50, 0]");

    runToEnd(COLUMNS, "", COPY_WITH_EMPTY_TOP_N);

    assertThat(readCurrentRows()).containsExactlyInAnyOrder("[4, 41, 0]", "[5, 50, 0]");
  }

  @Test
  void topNWithStateTtlRemovesAKeyThatReturnedBeforeTheLastCheckpoint() throws Exception {
    prepareReturnOfExpiredKey();

    runAndStop(COLUMNS, TOP_N_BY_FEES, changes.size() - 1);
    runToEnd(COLUMNS, "", TOP_N_BY_FEES);

    assertThat(readCurrentRows())
        .containsExactlyInAnyOrder("[9, 50, 1]", "[8, 60, 1]", "[3, 20, 2]");
  }

  @Test
  void topNWithStateTtlRemovesAKeyThatReturnedSinceTheLastCheckpoint() throws Exception {
    prepareReturnOfExpiredKey();
    configuration.removeKey("execution.checkpointing.interval");

    runToEnd(COLUMNS, "", TOP_N_BY_FEES);

    List<String> rows = readCurrentRows();
    assertThat(rows).contains("[9, 50, 1]", "[8, 60, 1]", "[3, 20, 2]");
    ExpectedFailure.assertFailsWith(
        "[1, 10, 2]", () -> assertThat(rows).filteredOn(row -> row.startsWith("[1,")).isEmpty());
  }

  /** The retraction of key 2 at rank 2 has the values of its new row at rank 1. */
  @Test
  void storedTopNWithoutStateTtlKeepsAMovedKeyWithANondeterministicColumn() throws Exception {
    runStoredPlan(
        """
        SELECT id, total, read_clock(id_rank) FROM (
          SELECT *, ROW_NUMBER() OVER (ORDER BY total DESC) AS id_rank FROM (
            SELECT id, SUM(amount) AS total FROM (VALUES (1, 30), (2, 20), (1, -25)) AS v (id, amount) GROUP BY id))
        WHERE id_rank <= 2
        """,
        Duration.ZERO);

    assertThat(readCurrentRows()).containsExactlyInAnyOrder("[2, 20, 1]", "[1, 5, 1]");
  }

  /** The second partition stands for the first after its expiry. */
  @Test
  void storedTopNDeletesAKeyThatWasInsertedAgainIfOnlyThePlanHasAStateTtl() throws Exception {
    runStoredPlan(
        """
        SELECT id, total, id_rank FROM (
          SELECT *, ROW_NUMBER() OVER (PARTITION BY part ORDER BY total DESC) AS id_rank
          FROM (VALUES (1, 10, 0), (8, 60, 1), (1, 11, 1), (3, 20, 1)) AS v (id, total, part))
        WHERE id_rank <= 2
        """,
        Duration.ofHours(1));

    assertThat(readCurrentRows()).containsExactlyInAnyOrder("[8, 60, 1]", "[3, 20, 2]");
  }

  @Test
  void secondRunRetractsTheRowsOfTheFirst() throws Exception {
    changes = List.of("-D[9, 0, 0]", "+I[1, 10, 0]", "+I[2, 20, 0]");
    runToEnd(COLUMNS, "", COPY);
    changes = List.of("-D[1, 10, 0]", "-U[2, 20, 0]", "+U[2, 25, 0]");

    runToEnd(COLUMNS, START_WITHOUT_STATE, COPY);

    assertThat(readCurrentRows()).containsExactly("[2, 25, 0]");
  }

  @Test
  void secondRunSavesARepeatedDeleteOnce() throws Exception {
    changes = List.of("+I[1, 10, 0]");
    runToEnd(COLUMNS, "", COPY);
    changes = List.of("-D[1, 10, 0]", "-D[1, 10, 0]");

    runToEnd(COLUMNS, START_WITHOUT_STATE, COPY);

    assertThat(readLog()).containsExactly("+I[1, 10, 0]", "-D[1, 10, 0]");
  }

  @Test
  void secondRunIsRefusedIfFlinkWouldDropItsDeletes() throws Exception {
    inputMode = ChangelogMode.upsert();
    changes = List.of("+I[1, 10, 0]");
    runToEnd(COLUMNS, "", COPY);
    changes = List.of("+I[2, 20, 0]");

    assertThatThrownBy(() -> runToEnd(COLUMNS, START_WITHOUT_STATE, COPY))
        .hasStackTraceContaining("sink.ignore-earlier-rows");
    runToEnd(COLUMNS, START_WITHOUT_STATE + ", 'sink.ignore-earlier-rows' = 'true'", COPY);

    assertThat(readCurrentRows()).containsExactlyInAnyOrder("[1, 10, 0]", "[2, 20, 0]");
  }

  @Test
  void primaryKeyCanBeAddedAtARestoreUnlessFlinkWouldDropRetractions() throws Exception {
    setInserts("+I[1, 500, 1]", "+I[1, 500, 1]");
    runAndStop(KEYLESS_COLUMNS, SUMS, 1);

    configuration.setString("table.exec.sink.upsert-materialize", "FORCE");
    assertThatThrownBy(() -> runToEnd(COLUMNS, "", SUMS))
        .hasStackTraceContaining("sink.ignore-earlier-rows");
    configuration.removeKey("table.exec.sink.upsert-materialize");
    runToEnd(COLUMNS, "", SUMS);

    assertThat(readCurrentRows()).containsExactly("[1, 1000, 2]");
  }

  @Test
  void retractionsKeepTheirColumnsIfTheTableChanges() throws Exception {
    changes = List.of("+I[1, 500, 1]", "-U[1, 500, 1]", "+U[1, 1000, 2]");
    runAndStop(COLUMNS, COPY, 1);
    String key = "id BIGINT PRIMARY KEY NOT ENFORCED";

    assertThatThrownBy(() -> runToEnd(key + ", fees BIGINT", "", "SELECT id, fees FROM changes"))
        .hasStackTraceContaining("the restored rows have the column total");
    runToEnd("fees BIGINT, total BIGINT, " + key, "", "SELECT fees, total, id FROM changes");

    assertThat(readLog()).isEqualTo(changes);
  }

  @Test
  void deleteByKeyPassesANotNullColumn() throws Exception {
    inputMode = ChangelogMode.upsert();
    changes = List.of("+I[1, 10, 0]", "-D[1, null, null]");

    runToEnd(COLUMNS.replace("total BIGINT", "total BIGINT NOT NULL"), "", COPY);

    assertThat(readLog()).containsExactly("+I[1, 10, 0]", "-D[1, 10, 0]");
  }

  /** From Flink 2.1, the plan of that release lacks the operator that normalizes the input. */
  @Test
  void restoresTheStateOfRelease04() throws Exception {
    inputMode = ChangelogMode.upsert();
    changes = List.of("+I[1, 10, 0]", "+I[2, 20, 0]", "+U[1, 15, 0]", "-D[2, null, null]");
    stopAtIndex(startJobOfRelease04(2), 2);
    if (EnvironmentInformation.getVersion().matches("(1|2\\.0)\\..*")) {
      inputMode = ChangelogMode.all();
      runToEnd(COLUMNS, "", COPY);
    } else {
      assertThatThrownBy(() -> runToEnd(COLUMNS, "", COPY))
          .hasStackTraceContaining("set 'plan-version' to '0.4'");
      runToEnd(COLUMNS, ", 'plan-version' = '0.4'", COPY);
    }

    assertThat(readCurrentRows()).containsExactly("[1, 15, 0]");
  }

  @Test
  void restoredJobOfRelease04SavesARepeatedDeleteOnce() throws Exception {
    changes = List.of("+I[1, 10, 0]", "+I[2, 20, 0]", "-D[2, 20, 0]", "-D[2, 20, 0]");
    stopAtIndex(startJobOfRelease04(2), 2);

    runToEnd(COLUMNS, START_WITHOUT_STATE, COPY);

    assertThat(readCurrentRows()).containsExactly("[1, 10, 0]");
  }

  /** Debezium sends a tombstone after each delete. */
  @Test
  void restoredPlanOfRelease04SavesARepeatedDeleteOnce() throws Exception {
    inputMode = ChangelogMode.upsert();
    changes = List.of("+I[1, 10, 0]", "+I[2, 20, 0]", "-D[2, null, null]", "-D[2, null, null]");
    stopAtIndex(startJobOfRelease04(2), 2);
    if (EnvironmentInformation.getVersion().matches("(1|2\\.0)\\..*")) {
      // The stand-in for that release lacks the normalizer that those versions add.
      inputMode = ChangelogMode.all();
    }

    runToEnd(COLUMNS, START_WITHOUT_STATE + ", 'plan-version' = '0.4'", COPY);

    assertThat(readCurrentRows()).containsExactly("[1, 10, 0]");
  }

  /** Its state and its input could also be those of a job whose input repeats a delete. */
  @Test
  void restoredSecondRunOfRelease04DeletesARowOfTheFirst() throws Exception {
    changes = List.of("+I[1, 10, 0]");
    runToEnd(COLUMNS, "", COPY);
    changes = List.of("+I[2, 20, 0]", "-D[1, 10, 0]");
    stopAtIndex(startJobOfRelease04(1), 1);

    runToEnd(COLUMNS, START_WITHOUT_STATE, COPY);

    List<String> rows = readCurrentRows();
    ExpectedFailure.assertFailsWith(
        "[1, 10, 0]", () -> assertThat(rows).containsExactly("[2, 20, 0]"));
  }

  /** Debezium sends a tombstone after each delete. */
  @Test
  void secondRunWithThePlanOfRelease04SavesARepeatedDeleteOnce() throws Exception {
    inputMode = ChangelogMode.upsert();
    changes = List.of("+I[1, 10, 0]");
    runToEnd(COLUMNS, "", COPY);
    changes = List.of("+I[2, 20, 0]", "-D[2, null, null]", "-D[2, null, null]");
    String options = ", 'plan-version' = '0.4', 'sink.ignore-earlier-rows' = 'true'";

    runToEnd(COLUMNS, START_WITHOUT_STATE + options, COPY);

    assertThat(readCurrentRows()).containsExactly("[1, 10, 0]");
  }

  /** That release would ignore the stored rows, and save updates without their former rows. */
  @Test
  void savepointIsUnreadableWithoutTheClassesOfThisRelease() throws Exception {
    setInserts("+I[1, 10, 0]", "+I[1, 20, 0]");
    runAndStop(COLUMNS, SUMS, 1);
    ClassLoader current = getClass().getClassLoader();
    ClassLoader release04 =
        new ClassLoader(current) {
          @Override
          protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (name.endsWith("NeedsEpochlog05OrLater")) {
              throw new ClassNotFoundException(name);
            }
            return super.loadClass(name, resolve);
          }
        };

    String savepoint = configuration.getString("execution.state-recovery.path", "");
    Savepoints.readOperatorStates(savepoint, current);
    assertThatThrownBy(() -> Savepoints.readOperatorStates(savepoint, release04))
        .hasStackTraceContaining("NeedsEpochlog05OrLater");
  }

  @Test
  void storedPlanTakesTheOptionsThatItsTableHasGained() throws Exception {
    StreamTableEnvironment tables = createEnvironmentForStoredPlan();
    tables.executeSql("ALTER TABLE t RESET ('plan-version', 'sink.insert-only')");
    String insert =
        """
        INSERT INTO t SELECT id, total, id_rank FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY total DESC) AS id_rank
          FROM (VALUES (1, 10), (2, 20)) AS v (id, total)) WHERE id_rank <= 2
        """;
    PlanReference plan = PlanReference.fromJsonString(tables.compilePlanSql(insert).asJsonString());

    createEnvironmentForStoredPlan().executePlan(plan).await();

    assertThat(readCurrentRows()).containsExactlyInAnyOrder("[2, 20, 1]", "[1, 10, 2]");
  }

  /**
   * Key 1 returns at its former rank, and the last row displaces it. The second partition of the
   * Top-N stands for the first after its expiry, so the test does not wait for a TTL.
   */
  private void prepareReturnOfExpiredKey() {
    configuration.setString("table.exec.state.ttl", "1h");
    configuration.setString("table.exec.sink.upsert-materialize", "NONE");
    configuration.setString("parallelism.default", "1");
    setInserts(
        "+I[9, 50, 0]",
        "+I[1, 10, 0]",
        "+I[8, 60, 1]",
        "+I[2, 5, 1]",
        "+I[1, 10, 1]",
        "+I[3, 20, 1]");
  }

  private void setInserts(String... inserts) {
    inputMode = ChangelogMode.insertOnly();
    changes = List.of(inserts);
  }

  /** {@code stateTtl} is set only while the plan is compiled. */
  private void runStoredPlan(String query, Duration stateTtl) throws Exception {
    StreamTableEnvironment compiling = createEnvironmentForStoredPlan();
    compiling.getConfig().setIdleStateRetention(stateTtl);
    String plan = compiling.compilePlanSql("INSERT INTO t " + query).asJsonString();
    createEnvironmentForStoredPlan().executePlan(PlanReference.fromJsonString(plan)).await();
  }

  private StreamTableEnvironment createEnvironmentForStoredPlan() {
    configuration.setString("table.exec.sink.upsert-materialize", "NONE");
    configuration.setString("parallelism.default", "1");
    StreamTableEnvironment tables =
        StreamTableEnvironment.create(
            StreamExecutionEnvironment.createLocalEnvironment(configuration));
    createSinkTable(tables, COLUMNS, ", 'sink.insert-only' = 'false', 'plan-version' = '0.5'");
    tables.createTemporarySystemFunction("read_clock", FakeClock.class);
    return tables;
  }

  /** Has the operator ids and the state of that release's SQL sink. */
  private JobClient startJobOfRelease04(int idleIndex) throws Exception {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    KeySelector<RowData, Integer> key = row -> Long.hashCode(row.getLong(0));
    String uid = "epochlog sink " + jobName;
    addChanges(environment, idleIndex)
        .<RowData>map(
            row -> GenericRowData.of(row.getField(0), row.getField(1), row.getField(2)),
            PositionalRowStore.TYPE)
        .keyBy(key, Types.INT)
        .process(new PositionalRowStore(), PositionalRowStore.TYPE)
        .uid(uid + ": retractions")
        .sinkTo(
            new EpochlogSink<>(
                    fixture.getConfigFile(),
                    jobName,
                    key,
                    (record, row) ->
                        row.setLong(0, record.getLong(0))
                            .setLong(1, record.getLong(1))
                            .setLong(2, record.getLong(2)))
                .withPartitionedInput()
                .withStartWithoutState())
        .uid(uid);
    return environment.executeAsync();
  }
}
