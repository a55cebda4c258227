package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.PlanReference;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeated deletes and restores of a SQL job that has started without state on a log with rows. */
@Timeout(300)
@Tag("oldest-flink")
class SqlSecondRunIT extends SqlRetractionFixture {
  /** The keys 1 and 4294967296 have the same hash code. */
  @Test
  void secondRunSavesADeleteOnceThatIsRepeatedAfterARestore() throws Exception {
    changes = List.of("+I[1, 10, 0]", "+I[4294967296, 20, 0]");
    runToEnd(COLUMNS, "", COPY);
    changes =
        List.of(
            "-D[1, 10, 0]",
            "+I[3, 30, 0]",
            "-D[3, 30, 0]",
            "-D[1, 10, 0]",
            "-D[3, 30, 0]",
            "-D[4294967296, 20, 0]",
            "+I[1, 11, 0]",
            "-D[1, 11, 0]",
            "+I[3, 31, 0]");
    stopAtIndex(startJob(COLUMNS, START_WITHOUT_STATE, COPY, 3), 3);

    configuration.setString("parallelism.default", "3");
    runToEnd(
        "fees BIGINT, total BIGINT, id BIGINT PRIMARY KEY NOT ENFORCED",
        "",
        "SELECT fees, total, id FROM changes");

    assertThat(readCurrentRows()).containsExactly("[3, 31, 0]");
  }

  /** Its state and its input could also be those of a run that deletes a row of the first. */
  @Test
  void secondRunDropsADeleteThatTheFirstHasSaved() throws Exception {
    changes = List.of("+I[1, 10, 0]", "-D[1, 10, 0]");
    runToEnd(COLUMNS, "", COPY);
    changes = List.of("-D[1, 10, 0]");

    runToEnd(COLUMNS, START_WITHOUT_STATE, COPY);

    ExpectedFailure.assertFailsWith("-D[1, 10, 0] has a row", this::readCurrentRows);
  }

  @Test
  void secondRunThatIgnoresEarlierRowsSavesARepeatedDeleteOnce() throws Exception {
    changes = List.of("+I[1, 10, 0]");
    runToEnd(COLUMNS, "", COPY);
    changes = List.of("+I[2, 20, 0]", "-D[2, 20, 0]", "-D[2, 20, 0]");

    runToEnd(COLUMNS, START_WITHOUT_STATE + ", 'sink.ignore-earlier-rows' = 'true'", COPY);

    assertThat(readCurrentRows()).containsExactly("[1, 10, 0]");
  }

  @Test
  void secondRunIsNotRestoredWithAPlanThatWouldDropItsRetractions() throws Exception {
    changes = List.of("+I[1, 10, 0]");
    runToEnd(COLUMNS, "", COPY);
    changes = List.of("+I[2, 20, 0]", "-D[1, 10, 0]");
    stopAtIndex(startJob(COLUMNS, START_WITHOUT_STATE, COPY, 1), 1);

    assertThatThrownBy(() -> runToEnd(COLUMNS, ", 'plan-version' = '0.4'", COPY))
        .hasStackTraceContaining("set 'plan-version' to '0.5'");
    runToEnd(COLUMNS, "", COPY);

    assertThat(readCurrentRows()).containsExactly("[2, 20, 0]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4", "0.5"})
  void secondRunThatWouldDropDeletesMustIgnoreEarlierRowsAtEachRestore(String planVersion)
      throws Exception {
    inputMode = ChangelogMode.upsert();
    changes = List.of("+I[1, 10, 0]");
    runToEnd(COLUMNS, "", COPY);
    changes = List.of("+I[2, 20, 0]", "-D[2, 20, 0]");
    String plan = ", 'plan-version' = '%s'".formatted(planVersion);
    String options = plan + ", 'sink.ignore-earlier-rows' = 'true'";
    stopAtIndex(startJob(COLUMNS, START_WITHOUT_STATE + options, COPY, 1), 1);

    assertThatThrownBy(() -> runToEnd(COLUMNS, plan, COPY))
        .hasStackTraceContaining("sink.ignore-earlier-rows");
    runToEnd(COLUMNS, options, COPY);

    assertThat(readCurrentRows()).containsExactly("[1, 10, 0]");
  }

  /** The upsert input adds a ChangelogNormalize, whose empty state lacks the earlier keys. */
  @Test
  void refusesARestoreThatAddsANormalizer() throws Exception {
    changes = List.of("+I[1, 10, 0]");
    runToEnd(COLUMNS, "", COPY);
    changes = List.of("+I[2, 20, 0]", "-D[1, 10, 0]", "-D[2, 20, 0]");
    stopAtIndex(startJob(COLUMNS, START_WITHOUT_STATE, COPY, 1), 1);

    inputMode = ChangelogMode.upsert();
    assertThatThrownBy(() -> runToEnd(COLUMNS, "", COPY))
        .hasStackTraceContaining("without this plan's ChangelogNormalize operator");
    inputMode = ChangelogMode.all();
    runToEnd(COLUMNS, "", COPY);

    assertThat(readCurrentRows()).isEmpty();
  }

  @Test
  void refusesARestoreThatAddsANormalizerToAUnion() throws Exception {
    String query = COPY + " WHERE id < 5 UNION ALL " + COPY + " WHERE id >= 5";
    configuration.setString("table.exec.sink.upsert-materialize", "NONE");
    changes = List.of("+I[2, 20, 0]", "-D[2, 20, 0]");
    stopAtIndex(startJob(COLUMNS, "", query, 1), 1);

    inputMode = ChangelogMode.upsert();
    runToEnd(COLUMNS, "", query);

    List<String> rows = readCurrentRows();
    ExpectedFailure.assertFailsWith("[2, 20, 0]", () -> assertThat(rows).isEmpty());
  }

  @Test
  void refusesARestoreThatAddsANormalizerAfterOnlyInserts() throws Exception {
    inputMode = ChangelogMode.insertOnly();
    changes = List.of("+I[2, 20, 0]", "-D[2, 20, 0]");
    runAndStop(COLUMNS, COPY, 1);

    inputMode = ChangelogMode.upsert();
    runToEnd(COLUMNS, "", COPY);

    List<String> rows = readCurrentRows();
    ExpectedFailure.assertFailsWith("[2, 20, 0]", () -> assertThat(rows).isEmpty());
  }

  @Test
  void storedPlanOfASecondRunKeepsItsRetractionsAtARestoreWithoutAPlanVersion() throws Exception {
    String inputJobName = jobName;
    changes = List.of("+I[2, 20, 0]");
    runToEnd(COLUMNS, "", COPY);
    submitJob();
    String outputJobName = jobName;
    changes = List.of("+I[1, 10, 0]");
    runToEnd(COLUMNS, "", COPY);
    JobClient job = startStoredCopy(inputJobName, START_WITHOUT_STATE + ", 'plan-version' = '0.5'");
    fixture.waitForJob(outputJobName, status -> status.getSavedRows() == 2);
    String savepoint = fixture.stopWithSavepoint(job);
    jobName = inputJobName;
    changes = List.of("-D[1, 10, 0]", "+I[1, 11, 0]");
    runToEnd(KEYLESS_COLUMNS, START_WITHOUT_STATE, COPY);

    jobName = outputJobName;
    configuration.setString("execution.state-recovery.path", savepoint);
    job = startStoredCopy(inputJobName, "");
    await().atMost(Duration.ofMinutes(2)).until(() -> readLog().contains("+I[1, 11, 0]"));
    fixture.stopWithSavepoint(job);

    assertThat(readCurrentRows()).containsExactlyInAnyOrder("[1, 11, 0]", "[2, 20, 0]");
  }

  /** Copies the changelog of the job {@code inputJobName} through a stored plan. */
  private JobClient startStoredCopy(String inputJobName, String options) {
    StreamTableEnvironment tables =
        StreamTableEnvironment.create(
            StreamExecutionEnvironment.createLocalEnvironment(configuration));
    tables.getConfig().set("table.exec.uid.format", "<type>_<transformation>");
    createSinkTable(tables, COLUMNS, ", 'sink.insert-only' = 'false'" + options);
    tables.executeSql(
        """
        CREATE TABLE changes (%s) WITH ('connector' = 'epochlog', 'config' = '%s', 'job' = '%s',
          'consumer' = 'reader', 'scan.changelog-mode' = 'retract')
        """
            .formatted(COLUMNS, fixture.getConsumerConfigFile(), inputJobName));
    String plan = tables.compilePlanSql("INSERT INTO t " + COPY).asJsonString();
    return tables.executePlan(PlanReference.fromJsonString(plan)).getJobClient().orElseThrow();
  }
}
