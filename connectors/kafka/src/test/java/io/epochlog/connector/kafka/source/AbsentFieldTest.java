package io.epochlog.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SchemaRegistryServer;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Debezium events that lack the field of a column, with a real broker. */
@Tag("server")
@Tag("slow")
class AbsentFieldTest {
  @AutoClose private static KafkaCluster cluster;

  @AutoClose private final KafkaTopic topic = new KafkaTopic(cluster, 2);
  private final SourceSetup setup = new SourceSetup(topic).setOption("envelope", "debezium");

  AbsentFieldTest() throws Exception {}

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  /** Each event is its partition, operation and LSN, and {@code v} if it has that field. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      generated without a snapshot        | 0 c 1, 0 u 2                | 0
      generated, snapshot elsewhere       | 1 r 1 v, 0 c 2              | 0
      generated, later snapshot           | 0 c 1, 0 r 2 v, 1 r 2 v     | 0
      generated and published later       | 0 r 1 v, 0 u 2, 0 u 3 v     | 1
      dropped, or replaced by a generated | 0 c 1 v, 1 c 2 v, 0 u 3     | 1
      dropped before a repeated event     | 0 c 1 v, 0 u 3, 0 c 1 v     | 1
      """)
  void stopsUntilTheColumnIsListed(String cause, String events, int expectedRowCount)
      throws Exception {
    sendEvents(events);
    try (SourceJob job = submitJob()) {
      SourceDriver driver = pollRowsOrError(job.resumeSplit(0), expectedRowCount + 1);

      assertThat(driver.getLongs(0)).as(cause).hasSize(expectedRowCount);
      assertThat(driver.pollUntilError().message()).contains("[v]", "debezium.absent_columns");
      job.updateJob(setup.setOption("debezium.absent_columns", "v"));
      assertThat(job.resumeSplit(0).pollRows(1).getRows().getColumn(1).isNull(0)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"0 r 1, 0 u 2, 0 u 3 v", "0 r 1, 0 u 2, 1 c 3 v", "0 r 1, 0 r 2, 1 r 3 v"})
  void storesNullForAColumnThatWasAddedLater(String events) throws Exception {
    sendEvents(events);
    topic.sendValues(1, Collections.nCopies(2000, "{\"op\": \"d\", \"before\": {\"id\": 1}}"));
    try (SourceJob job = submitJob()) {
      SourceDriver driver = pollRowsOrError(job.resumeSplit(0), 2);

      assertThat(driver.getReader().getErrors()).isEmpty();
      assertThat(driver.getLongs(0)).containsExactly(1L, 2L);
      assertThat(driver.getRows().getColumn(1).isNull(1)).isTrue();
    }
  }

  /** Kafka Connect has crashed after the snapshot, and repeats the update that preceded it. */
  @Test
  void passesARepeatedEventFromBeforeASnapshotWithTheAddedColumn() throws Exception {
    sendEvents("0 r 2 v, 0 u 1, 0 u 3 v");
    try (SourceJob job = submitJob()) {
      job.resumeSplit(0).pollRows(1);

      assertThat(pollRowsOrError(job.resumeSplit(0), 2).getLongs(0)).containsExactly(1L, 3L);
    }
  }

  @Test
  void resumesOnceAnEventHasTheAddedColumn() throws Exception {
    sendEvents("0 c 1");
    try (SourceJob job = submitJob()) {
      SourceDriver driver = pollRowsOrError(job.resumeSplit(0), 1);
      assertThat(driver.getLongs(0)).isEmpty();

      sendEvents("1 c 2 v");

      assertThat(driver.pollRows(1).getReader().getErrors()).isEmpty();
    }
  }

  @Test
  void distinguishesANullFromAnAbsentFieldInAvroThroughARegistryOutage() throws Exception {
    try (SchemaRegistryServer registry = new SchemaRegistryServer(null)) {
      setup.setOption("format", "avro").setOption("schema_registry.url", registry.getUrl());
      try (SourceJob job = submitJob()) {
        topic.sendValues(
            0,
            List.of(
                encodeAvroEvent(registry, ",{'name':'v','type':['null','long']}", "\0"),
                encodeAvroEvent(registry, "", "")));
        registry.setFault(SchemaRegistryServer.Fault.UNAVAILABLE);
        SourceDriver driver = job.resumeSplit(0);
        assertThat(driver.pollUntilError().message()).contains("cannot fetch schema");

        registry.setFault(SchemaRegistryServer.Fault.NONE);
        driver.pollUntil(
            "the second row or its rejection",
            2,
            () ->
                driver.getRows().getRowCount() == 2
                    || driver
                        .getReader()
                        .getErrors()
                        .toString()
                        .contains("debezium.absent_columns"));

        assertThat(driver.getLongs(0)).containsExactly(1L);
      }
    }
  }

  /** Returns the insert of id 1, whose row has {@code otherFields} with {@code otherData}. */
  private String encodeAvroEvent(
      SchemaRegistryServer registry, String otherFields, String otherData) {
    String schema =
        "{'type':'record','name':'Event','fields':[{'name':'op','type':'string'},{'name':'after','type':{'type':'record','name':'Row','fields':[{'name':'id','type':'long'}%s]}}]}"
            .formatted(otherFields);
    int schemaId =
        registry.registerSchema(topic.getName() + "-value", "AVRO", schema.replace('\'', '"'));
    return new String(
        SchemaRegistryServer.addHeader(
            schemaId, ("\2c\2" + otherData).getBytes(StandardCharsets.UTF_8)),
        StandardCharsets.UTF_8);
  }

  private void sendEvents(String events) throws Exception {
    for (String event : Splitter.on(", ").split(events)) {
      List<String> parts = Splitter.on(' ').splitToList(event);
      String value =
          "{'op': '%s', 'source': {'lsn': %s}, 'after': {'id': %s%s}}"
              .formatted(
                  parts.get(1), parts.get(2), parts.get(2), parts.size() > 3 ? ", 'v': 7" : "");
      topic.sendValues(Integer.parseInt(parts.get(0)), List.of(value.replace('\'', '"')));
    }
  }

  private static SourceDriver pollRowsOrError(SourceDriver driver, int rowCount) {
    return driver.pollUntil(
        "the rows or an error",
        rowCount,
        () ->
            driver.getRows().getRowCount() >= rowCount
                || !driver.getReader().getErrors().isEmpty());
  }

  private SourceJob submitJob() throws IOException {
    return new SourceJob(setup.resolveOptions(), InputRequirement.EVERY_RECORD);
  }
}
