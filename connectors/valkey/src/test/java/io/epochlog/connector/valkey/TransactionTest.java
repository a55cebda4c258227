package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.FENCED;
import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.client.connector.SinkException.Kind.RETRYABLE;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.SUM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.SinkDriver;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/**
 * Other clients act after a transaction's commands are queued, and before its {@code EXEC}. In
 * Redis, they act before the commit script.
 */
class TransactionTest extends ValkeyFixture {
  private static final Schema SCHEMA = createSchema("int64", "int64");
  private static final Map<String, Map<String, String>> HASHES_BEFORE =
      Map.of("card:a", Map.of("v0", "1"), "card:z", Map.of("v0", "1", "v1", "1"));

  private final AtomicReference<Callable<?>> interruption = new AtomicReference<>();
  private volatile boolean closesAfterInterruption;
  private volatile boolean isClosing;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "resetkeys ~epochlog:* ~card:[^z]*",
        "resetkeys ~card:*",
        "resetkeys ~epochlog:*",
        "-hincrby",
        "-@scripting",
        "-@scripting resetkeys ~card:[^z]*"
      })
  void writesNothingAfterAChangeOfTheAcl(String rules) throws Exception {
    SinkDriver driver = prepareCommit();
    Jedis client = openClient();
    interruption.set(() -> client.aclSetUser("default", rules.split(" ")));

    assertFailure(REJECTED, "NOPERM", driver::commitRows);

    client.aclSetUser("default", "allkeys", "+@all");
    assertThat(readHashes()).isEqualTo(HASHES_BEFORE);
    assertRepeatedCommit();
  }

  @Test
  void stopsIfItsWorkerFailsAfterTheAclHasForbiddenTheScript() throws Exception {
    assumeTrue(product.equals("valkey"), "a commit to Redis is no transaction");
    SinkDriver driver = prepareCommit();
    Jedis client = openClient();
    closesAfterInterruption = true;
    interruption.set(() -> client.aclSetUser("default", "-@scripting"));
    assertFailure(RETRYABLE, "", driver::commitRows);
    client.aclSetUser("default", "+@all");
    Map<String, Map<String, String>> expected = readHashes();

    SinkDriver next = addRows(openDriver(createGroupedOptions(SUM, SUM), SCHEMA));

    assertFailure(REJECTED, "during a transaction", next::commitRows);
    assertThat(readHashes()).isEqualTo(expected);
  }

  @Test
  void stopsIfTheAclHasAlsoExcludedItsMetadata() throws Exception {
    assumeTrue(product.equals("valkey"), "a commit to Redis is no transaction");
    SinkDriver driver = prepareCommit();
    Jedis client = openClient();
    closesAfterInterruption = true;
    interruption.set(() -> client.aclSetUser("default", "-@scripting", "resetkeys", "~card:*"));
    assertFailure(RETRYABLE, "", driver::commitRows);
    client.aclSetUser("default", "+@all", "allkeys");

    Throwable stop =
        catchThrowable(addRows(openDriver(createGroupedOptions(SUM, SUM), SCHEMA))::commitRows);

    String sum = client.hget("card:new", "v0");
    ExpectedFailure.assertFailsWith(
        "the sum of one row of 4 is 8;",
        () ->
            assertThat(sum)
                .withFailMessage("the sum of one row of 4 is %s; expected 4 (stop: %s)", sum, stop)
                .isEqualTo("4"));
  }

  @Test
  void writesNothingAfterAnotherClaim() throws Exception {
    SinkDriver driver = prepareCommit();
    interruption.set(() -> openDriver(createGroupedOptions(SUM, SUM), SCHEMA));

    assertFailure(FENCED, "claimed a vnode", driver::commitRows);

    assertThat(readHashes()).isEqualTo(HASHES_BEFORE);
    assertRepeatedCommit();
  }

  @Test
  void commitsAfterOtherClientsErrorsAndAFlushOfTheScripts() throws Exception {
    SinkDriver driver = prepareCommit();
    Jedis client = openClient();
    interruption.set(
        () -> {
          assertThatThrownBy(() -> client.get("card:a")).hasMessageContaining("WRONGTYPE");
          return client.scriptFlush();
        });

    driver.commitRows();

    assertThat(interruption).hasNullValue();
    assertCommittedRows();
  }

  @Test
  void commitsBesideAnApplicationThatWritesItsOwnFieldBeforeEveryExec() throws Exception {
    Jedis client = openClient();
    SinkDriver driver =
        openDriver(
            interceptCommands(
                createGroupedOptions(SUM, SUM),
                command ->
                    command.getFirst().equals("HMGET")
                        || client.hincrBy("card:a", "visits", 1) > 0),
            SCHEMA);

    driver.addRow(0, "a", 1, 1).commitRows();
    driver.addRow(0, "a", 1, 1).commitRows();

    assertThat(openClient().hmget("card:a", "v0", "v1")).containsExactly("2", "2");
  }

  /**
   * A null sum has no field that {@code WATCH} could report, so only the lock protects its counts.
   */
  @Test
  void countsTheNullsOfTwoConnectionsThatCommitOneKeyAtOnce() throws Exception {
    Schema schema = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    SinkDriver other =
        claimVnodes(
            new SinkDriver(
                new ValkeySinkFactory().createSink(createSums(schema), schema),
                schema,
                new SinkClaim(claim.sinkId(), claim.generation(), 0, new VnodeRange(300, 301))));
    other.addRow(300, "a", null, 1, 0).commitRows();
    other.addRow(300, "a", null, 1, 0);
    AtomicBoolean hasInterrupted = new AtomicBoolean();
    ConnectorOptions options =
        interceptCommands(
            createSums(schema),
            command -> {
              if ((command.contains("MULTI") || command.contains("COMMIT_ALL_PARTS"))
                  && !hasInterrupted.getAndSet(true)) {
                assertThatCode(other::commitRows).doesNotThrowAnyException();
              }
              return true;
            });

    openDriver(options, schema).addRow(0, "a", null, 1, 0).commitRows();

    Jedis client = openClient();
    assertThat(client.keys("epochlog:counts:*"))
        .map(key -> client.hget(key, "card:a"))
        .containsExactly("3 0");
  }

  private SinkDriver prepareCommit() throws Exception {
    Jedis observer = openClient();
    SinkDriver driver =
        openDriver(
            interceptCommands(
                createGroupedOptions(SUM, SUM),
                command -> {
                  boolean isForwarded = !isClosing;
                  boolean isExec = command.getFirst().equals("EXEC");
                  if ((isExec || command.contains("COMMIT_ALL_PARTS"))
                      && interruption.get() != null) {
                    await().until(() -> !isExec || observer.clientList().contains(" multi=5 "));
                    assertThatCode(interruption.getAndSet(null)::call).doesNotThrowAnyException();
                    isClosing = closesAfterInterruption;
                  }
                  return isForwarded;
                }),
            SCHEMA);
    driver.addRow(0, "a", 1, null).addRow(0, "z", 1, 1).commitRows();
    return addRows(driver);
  }

  private static SinkDriver addRows(SinkDriver driver) throws SinkException {
    return driver.addRow(0, "a", 2, 2).addRow(0, "z", 3, 0).addRow(0, "new", 4, 4);
  }

  private void assertRepeatedCommit() throws SinkException {
    SinkDriver next = openDriver(createGroupedOptions(SUM, SUM), SCHEMA);
    assertThat(next.getCommittedRowCount()).isEqualTo(2);
    addRows(next).commitRows();
    assertCommittedRows();
  }

  private void assertCommittedRows() {
    assertThat(readHashes())
        .isEqualTo(
            Map.of(
                "card:a", Map.of("v0", "3", "v1", "2"),
                "card:z", Map.of("v0", "4", "v1", "1"),
                "card:new", Map.of("v0", "4", "v1", "4")));
  }

  private Map<String, Map<String, String>> readHashes() {
    Jedis client = openClient();
    return Maps.toMap(client.keys("card:*"), client::hgetAll);
  }
}
