package io.epochlog.system.faults;

import com.google.common.primitives.Longs;
import io.epochlog.cli.verify.CheckResult;
import io.epochlog.cli.verify.DigestChecker;
import io.epochlog.cli.verify.GeneratorJob;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.client.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A job of benchmark rows with 400 actors and a digest sink, in which every row can be checked. */
record DigestJob(JobControl control, GeneratorJob job, SinkDatabase database) {
  static final String NAME = "card-events";
  static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);
  private static final String TABLE_NAME = "digests";

  /** Submits the job, whose generator gets {@code sourceOptions}. */
  static DigestJob submitJob(AdminClient admin, Path directory, Map<String, ?> sourceOptions)
      throws IOException {
    SinkDatabase database = SinkDatabase.createSqlite(directory.resolve("sink.db"));
    Map<String, Object> source = new LinkedHashMap<>(sourceOptions);
    source.put("type", "generator");
    GeneratorJob job =
        GeneratorJob.create(
            directory.resolve("job.yaml"),
            Map.of(
                "name",
                NAME,
                "parallelism",
                RecordedJob.PARALLELISM,
                "backlog_cap",
                "1TiB",
                "source",
                source,
                "sinks",
                List.of(
                    Map.of(
                        "name",
                        "check",
                        "type",
                        "digest",
                        "url",
                        database.urls(),
                        "table",
                        TABLE_NAME))));
    admin.submitUncheckedJob(job.request());
    return new DigestJob(new JobControl(admin, NAME), job, database);
  }

  /** Stops the source, and compares the sink with the regenerated input. */
  boolean drainAndCheck() throws SQLException {
    long[] savedCounts = Longs.toArray(control.pauseAndDrain().getNextSequencesList());
    CheckResult result =
        DigestChecker.checkTable(database, TABLE_NAME, job.source().getGenerator(), savedCounts);
    System.out.println(result);
    return result.isCorrect();
  }
}
