package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the example of docs/connectors/flink-sql.md. */
@Timeout(300)
class SqlExampleIT {
  private static final Path EXAMPLES = Path.of("..", "..", "examples");
  private static final String JOB_NAME = "card-totals";

  @AutoClose private LogFixture fixture;

  @Test
  void secondScriptReadsWhatTheFirstHasWritten() throws Exception {
    fixture = new LogFixture();
    fixture.submitJobFile(
        Files.copy(EXAMPLES.resolve("flink-sql.yaml"), fixture.getDirectory().resolve("job.yaml")));

    runScript("flink-write.sql").getJobExecutionResult().get();
    JobClient reader = runScript("flink-read.sql");
    fixture.waitForJob(JOB_NAME, job -> job.getBacklogRows() == 0);
    reader.cancel().get();

    assertThat(fixture.queryValues(JOB_NAME, "SELECT sum(payment_count) FROM card_totals"))
        .containsExactly(10_000L);
  }

  private JobClient runScript(String fileName) throws IOException {
    TableEnvironment tables = TableEnvironment.create(LogFixture.createFlinkConfiguration());
    // Only the SQL client runs SET.
    String script =
        Files.readString(EXAMPLES.resolve(fileName))
            .replaceAll("(?m)^SET .*", "")
            .replace("/etc/epochlog/writer.yaml", fixture.getConfigFile())
            .replace("/etc/epochlog/consumer.yaml", fixture.getConsumerConfigFile());
    List<TableResult> results =
        Splitter.on(';')
            .trimResults()
            .omitEmptyStrings()
            .splitToStream(script)
            .map(tables::executeSql)
            .toList();
    return Iterables.getLast(results).getJobClient().orElseThrow();
  }
}
