package io.epochlog.jobs.jobfile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.ConnectorOption;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobFileParserTest {
  private static final String JOB =
      """
      name: card-events
      parallelism: 8
      checkpoint_interval: 500ms
      backlog_cap: 200GiB
      historical_read_limit: 50MiB
      schema:
        key: [card_id]
        columns:
          - {name: card_id, type: string}
          - {name: amount, type: "decimal(12,2)"}
      source:
        type: list
        splits: [a, b]
        rows_per_second: 50000
      sinks:
        - name: warehouse
          type: table
          url: [first, second]
          table: card_events
          mode: append
          commit_interval: 2s
          rows_per_second: 500000
      """;

  private final JobFileParser parser = new JobFileParser(FakeConnectors.REGISTRY);

  @TempDir Path directory;

  @Test
  void parsesEveryField() throws IOException {
    SubmitJobRequest request = parseJob(JOB);

    JobSpec job = request.getJob();
    assertThat(job.getName()).isEqualTo("card-events");
    assertThat(job.getParallelism()).isEqualTo(8);
    assertThat(job.getCheckpointIntervalMs()).isEqualTo(500);
    assertThat(job.getBacklogCapBytes()).isEqualTo(200L << 30);
    assertThat(job.getHistoricalReadLimit()).isEqualTo(50L << 20);
    assertThat(job.getSchema().getKeyList()).containsExactly("card_id");
    assertThat(job.getSchema().getColumnsList())
        .extracting(ColumnMessage::getType)
        .containsExactly("string", "decimal(12,2)");
    assertThat(job.getSource().getRowsPerSecond()).isEqualTo(50_000);
    assertThat(job.getSource().getConnector().getBaseDirectory()).isEqualTo(directory.toString());
    assertThat(request.getSplitIdsList()).containsExactly("a", "b");
    SinkSpec sink = request.getSinks(0).getSpec();
    assertThat(sink.getName()).isEqualTo("warehouse");
    assertThat(sink.getShardCount()).isEqualTo(2);
    assertThat(sink.getMaxConnections()).isEqualTo(16);
    assertThat(sink.getCommitIntervalMs()).isEqualTo(2000);
    assertThat(sink.getRowsPerSecond()).isEqualTo(500_000);
    assertThat(sink.getConnector().getOptionsList())
        .extracting(ConnectorOption::getKey)
        .containsExactly("url", "table", "mode");
  }

  @Test
  void appliesDefaults() throws IOException {
    SubmitJobRequest request =
        parseJob(JOB.replaceAll("(?m)^ *(\\w+_interval|\\w+_limit|rows_per_second):.*\n", ""));

    assertThat(request.getJob().getVnodeCount()).isEqualTo(4096);
    assertThat(request.getJob().getCheckpointIntervalMs()).isEqualTo(1000);
    assertThat(request.getJob().hasHistoricalReadLimit()).isFalse();
    assertThat(request.getJob().getSource().getRowsPerSecond()).isZero();
    assertThat(request.getSinks(0).getSpec().getCommitIntervalMs()).isZero();
    assertThat(request.getSinks(0).getSpec().getRowsPerSecond()).isZero();
  }

  @Test
  void distinguishesZeroReadLimitFromNone() throws IOException {
    assertThat(parseJob(JOB.replace("50MiB", "0")).getJob().hasHistoricalReadLimit()).isTrue();
    assertThat(parseJob(JOB.replace("50MiB", "None")).getJob().hasHistoricalReadLimit()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200GiB          | 200 gib
          50MiB           | 50MiB/s
          500ms           | 0.5 s
          parallelism: 8  | parallelism: "8"
          [card_id]       | card_id
          type: string    | type: STRING
          type: list      | type: List
          "decimal(12,2)" | decimal(12,2)
          "decimal(12,2)" | DECIMAL(12, 2)
          """)
  void acceptsOtherSpellings(String original, String replacement) throws IOException {
    assertThat(parseJob(JOB.replace(original, replacement)).getJob())
        .isEqualTo(parseJob(JOB).getJob());
  }

  @Test
  void acceptsByteOrderMarksAndWindowsLineEnds() throws IOException {
    JobSpec expected = parseJob(JOB).getJob();

    assertThat(parseJob("\uFEFF" + JOB.replace("\n", "\r\n\r\n")).getJob()).isEqualTo(expected);
    assertThat(parser.parseJobFile(Files.writeString(getJobFile(), JOB, UTF_16)).getJob())
        .isEqualTo(expected);
  }

  @Test
  void mergesAnchoredMappings() throws IOException {
    String text =
        JOB.replace("- name: warehouse", "- &base\n    name: warehouse")
            + "  - <<: *base\n    name: archive\n";

    assertThat(parseJob(text).getSinksList())
        .extracting(sink -> sink.getSpec().getName() + " " + sink.getSpec().getShardCount())
        .containsExactly("warehouse 2", "archive 2");
  }

  @Test
  void flattensNestedOptionsAndKeepsTheirText() throws IOException {
    String text = JOB.replace("type: list", "type: list\n  properties: {client: {id: 007}}");

    assertThat(parseJob(text).getJob().getSource().getConnector().getOptions(0))
        .isEqualTo(
            ConnectorOption.newBuilder().setKey("properties.client.id").addValues("007").build());
  }

  @Test
  void leavesTheRateToASelfPacedSource() throws IOException {
    String text = JOB.replace("type: list", "type: list\n  self_paced: true");

    assertThat(parseJob(text).getJob().getSource().getRowsPerSecond()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          parallelism: 8      | paralelism: 8     | line 2: paralelism:                 | mean "parallelism"
          parallelism: 8      | parallelism: 0      | line 2: parallelism:              | from 1 to 32768
          parallelism: 8      | parallelism: [8]    | line 2: parallelism:              | got a list
          parallelism: 8      | name: again         | line 2: name:                     | also set at line 1
          card-events         | card events         | line 1: name:                     | expected a name
          500ms               | 500                 | line 3: checkpoint_interval:      | with a unit
          500ms               | 0                   | line 3: checkpoint_interval:      | at least 10ms
          200GiB              | lots                | line 4: backlog_cap:              | expected a size
          200GiB              | ``                  | line 4: backlog_cap:              | is required
          [card_id]           | [cardid]            | line 7: schema.key[0]:            | mean "card_id"
          type: string        | type: varchar       | line 9: schema.columns[0].type:   | "varchar"
          type: string        | typ: string         | line 9: schema.columns[0].typ:    | mean "type"
          name: amount        | name: card_id       | line 10: schema.columns[1].name:  | duplicate
          type: list          | type: lists         | line 12: source.type:             | mean "list"
          [a, b]              | []                  | line 11: source:                  | no splits
          [a, b]              | *.jsonl             | line 13: invalid YAML:            | put quotes
          splits:             | split:              | line 13: source.split:            | mean "splits"
          second: 500000      | second: -1          | line 22: sinks[0].rows_per_second: | above 0
          table: card_events  | tabel: card_events  | line 19: sinks[0].tabel:          | "table"
          table: card_events  | ``                  | line 16: sinks[0].table:          | requires a value
          mode: append        | mode: apend         | line 20: sinks[0].mode: unknown   | mean "append"
          mode: append        | mode: upsert        | line 20: sinks[0].mode:           | partitioned_by_key
          commit_interval:    | commit_intervall:   | line 21: sinks[0].commit_intervall: | mean "commit_interval"
          """)
  void namesFileLineAndField(String original, String replacement, String position, String cause) {
    assertThatThrownBy(() -> parseJob(JOB.replace(original, replacement)))
        .isInstanceOf(CommandException.class)
        .hasMessageStartingWith(getJobFile() + ": " + position)
        .hasMessageContaining(cause);
  }

  @Test
  void acceptsUpsertIfEachKeyStaysInOneSplit() throws IOException {
    String upsertJob = JOB.replace("mode: append", "mode: Upsert");

    assertThat(parseJob(upsertJob.replace("[a, b]", "[a]")).getSinksCount()).isOne();
    assertThat(
            parseJob(upsertJob.replace("type: list", "type: list\n  unique_keys: yes"))
                .getSinksCount())
        .isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[first, second]", "first"})
  void refusesUpsertIfNeitherPluginChecksKeyOrder(String urls) throws IOException {
    String appendJob =
        JOB.replace("type: list", "type: list\n  partitioned_by_key: yes")
            .replace("[first, second]", urls);
    JobRecord.Builder record = JobRecord.newBuilder().setSpec(parseJob(appendJob).getJob());
    record.addSplitsBuilder().setSplitId("a");
    record.addSplitsBuilder().setSplitId("b");
    Path file =
        Files.writeString(
            directory.resolve("sink.yaml"),
            "{name: latest, type: table, url: %s, table: events, mode: upsert}".formatted(urls));

    assertThatThrownBy(() -> parseJob(appendJob.replace("mode: append", "mode: upsert")))
        .hasMessageContaining("source type list does not check");
    assertThatThrownBy(() -> parser.parseSinkFile(file, new StoredJob(record.build())))
        .hasMessageContaining("source type list does not check");
  }

  @Test
  void checksKeyOrderOfAnAddedSink() throws IOException {
    JobRecord.Builder record = JobRecord.newBuilder().setSpec(parseJob(JOB).getJob());
    record.addSplitsBuilder().setSplitId("a");
    record.addSplitsBuilder().setSplitId("b");
    StoredJob job = new StoredJob(record.build());
    Path file = directory.resolve("sink.yaml");
    String sink = "name: archive\ntype: table\nurl: first\ntable: events\n";

    assertThat(parser.parseSinkFile(Files.writeString(file, sink), job).getSpec().getName())
        .isEqualTo("archive");
    Files.writeString(file, sink + "mode: upsert\n");
    assertThatThrownBy(() -> parser.parseSinkFile(file, job))
        .hasMessageStartingWith(file + ": line 5: mode:");
  }

  @Test
  void recordsThatAKeyedSinkOfAnExternalLogHasNoCheck() throws IOException {
    String appendJob = JOB.replaceFirst("(?s)source:.*sinks:", "source: {type: external}\nsinks:");
    String upsertJob = appendJob.replace("mode: append", "mode: upsert");

    assertThat(parseJob(appendJob).getSinks(0).getSpec().getLacksKeyOrderCheck()).isFalse();
    assertThat(parseJob(upsertJob).getSinks(0).getSpec().getLacksKeyOrderCheck()).isTrue();
  }

  @Test
  void rejectsASinkThatWritesTheJobsUnboundedInput() throws IOException {
    String job = JOB.replace("type: list", "type: table");
    assertThat(parseJob(job).getSinksCount()).isOne();

    assertThatThrownBy(() -> parseJob(job.replace("[a, b]", "[a, card_events]")))
        .hasMessageContaining("reads card_events, so each row would repeat forever");
  }

  @Test
  void rejectsDuplicateSinkNames() {
    assertThatThrownBy(() -> parseJob(JOB + "  - {name: warehouse, type: table}\n"))
        .hasMessageContaining("line 23: sinks[1].name: duplicate sink name");
  }

  @Test
  void namesTheCauseOfAnUnreadableFile() throws IOException {
    assertThatThrownBy(() -> parser.parseJobFile(getJobFile()))
        .hasMessageEndingWith("job.yaml: no such file or directory");
    assertThatThrownBy(() -> parseJob("")).hasMessageEndingWith("the file is empty");
    assertThatThrownBy(() -> parseJob(JOB.replace("  type: list", "\ttype: list")))
        .hasMessageContaining("line 12: invalid YAML")
        .hasMessageContaining("TAB");
    assertThatThrownBy(() -> parseJob(JOB.replaceFirst(": ", ":\u00a0")))
        .hasMessageContaining("non-breaking space");
    assertThatThrownBy(() -> parseJob(JOB.replace("[a, b]", "&loop {next: *loop}")))
        .isInstanceOf(CommandException.class);
    Files.writeString(getJobFile(), "# café\n" + JOB, ISO_8859_1);
    assertThatThrownBy(() -> parser.parseJobFile(getJobFile()))
        .hasMessageContaining("not valid UTF-8");
  }

  private SubmitJobRequest parseJob(String text) throws IOException {
    return parser.parseJobFile(Files.writeString(getJobFile(), text));
  }

  private Path getJobFile() {
    return directory.resolve("job.yaml");
  }
}
