package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testing.SinkDriver;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/** Compares every key of the database before and after a script that fails at its last key. */
class FailedScriptTest extends ValkeyFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesNoKeyIfAKeyHasAnotherType(boolean hasOverflow) throws Exception {
    assertKeysUnchanged(client -> client.set("card:invalid", "text"), "WRONGTYPE", hasOverflow);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesNoKeyIfAFieldIsNotNumeric(boolean hasOverflow) throws Exception {
    assertKeysUnchanged(
        client -> client.hset("card:invalid", "v1", "text"), "field v1", hasOverflow);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesNoKeyIfAKeyIsReadOnly(boolean hasOverflow) throws Exception {
    assertKeysUnchanged(
        client -> client.aclSetUser("default", "resetkeys", "~epochlog:*", "~card:valid_*", "%R~*"),
        "NOPERM",
        hasOverflow);
  }

  private void assertKeysUnchanged(Consumer<Jedis> fault, String message, boolean hasOverflow)
      throws Exception {
    SinkDriver driver = openDriver(createGroupedOptions(SUM, SUM), createSchema("int64", "int64"));
    driver
        .addRow(0, "valid_null_sum", 1, null)
        .addRow(0, "valid_all_zero", 0, 0)
        .addRow(0, "valid_maximum", 1, Long.MAX_VALUE)
        .commitRows();
    driver
        .addRow(0, "valid_null_sum", 1, 7)
        .addRow(0, "valid_all_zero", 1, 7)
        .addRow(0, "valid_absent", 1, 7)
        .addRow(0, "valid_absent_zero", 0, null)
        .addRow(0, "valid_maximum", 1, hasOverflow ? 1 : -1)
        .addRow(0, "invalid", 1, 7);
    Jedis client = openClient();
    fault.accept(client);
    Map<String, Object> expected = readAllKeys(client);
    assertThat(expected)
        .containsEntry("card:valid_null_sum", Map.of("v0", "1"))
        .containsEntry("card:valid_all_zero", Map.of("v0", "0", "v1", "0"));

    assertFailure(REJECTED, message, driver::commitRows);

    assertThat(readAllKeys(client)).isEqualTo(expected);
  }

  private static Map<String, Object> readAllKeys(Jedis client) {
    Map<String, Object> valuesByKey = new TreeMap<>();
    for (String key : client.keys("*")) {
      valuesByKey.put(key, client.type(key).equals("hash") ? client.hgetAll(key) : client.get(key));
    }
    return valuesByKey;
  }
}
