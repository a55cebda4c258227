package io.epochlog.benchmarks.peers;

import io.epochlog.cli.bench.EventTopic;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.TableEnvironment;

/** The features in Flink SQL, with the JobManager and the TaskManager in this process. */
public final class FlinkSqlJob {
  private FlinkSqlJob() {}

  /** Takes the bootstrap servers, the table, the JDBC URL, and then Flink settings as KEY=VALUE. */
  public static void main(String[] arguments) throws ExecutionException, InterruptedException {
    Configuration configuration = new Configuration();
    for (String setting : List.of(arguments).subList(3, arguments.length)) {
      int separator = setting.indexOf('=');
      configuration.setString(setting.substring(0, separator), setting.substring(separator + 1));
    }
    TableEnvironment tables = TableEnvironment.create(configuration);
    // The timestamp stays text, so that only the last one of each key is parsed.
    tables.executeSql(
        """
      CREATE TABLE events (card_token STRING NOT NULL, amount_cents BIGINT, event_time STRING) WITH (
        'connector' = 'kafka', 'topic' = '%s', 'properties.bootstrap.servers' = '%s',
        'scan.startup.mode' = 'earliest-offset', 'format' = 'json',
        'properties.fetch.min.bytes' = '1048576', 'properties.fetch.max.wait.ms' = '50',
        'properties.max.poll.records' = '5000', 'properties.receive.buffer.bytes' = '-1')
      """
            .formatted(EventTopic.NAME, arguments[0]));
    tables.executeSql(
        """
      CREATE TABLE features (card_token STRING PRIMARY KEY NOT ENFORCED, event_count BIGINT,
          amount_cents BIGINT, event_time STRING) WITH (
        'connector' = 'jdbc', 'table-name' = '%s',
        'url' = '%s?user=postgres&stringtype=unspecified&reWriteBatchedInserts=true',
        'sink.buffer-flush.max-rows' = '10000', 'sink.buffer-flush.interval' = '100ms')
      """
            .formatted(arguments[1], arguments[2]));
    tables
        .executeSql(
            "INSERT INTO features SELECT card_token, COUNT(*), SUM(amount_cents),"
                + " LAST_VALUE(event_time) FROM events GROUP BY card_token")
        .await();
  }
}
