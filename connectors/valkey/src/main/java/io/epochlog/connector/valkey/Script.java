package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.exceptions.JedisNoScriptException;

/** The Lua scripts of the sink. */
enum Script {
  CLAIM("claim.lua"),
  CLEAR("clear.lua"),
  PROBE_KEYS("probe-keys.lua"),
  TIMELINE("timeline.lua"),
  COMMIT("arguments.lua", "merge.lua", "counts.lua", "key-list.lua", "commit.lua");

  private final String source;
  private final String digest;

  @SuppressWarnings("deprecation") // The server identifies a script by its SHA-1 digest.
  Script(String... resourceNames) {
    // With this line, a server without free memory refuses the whole script before it starts.
    StringBuilder text = new StringBuilder("#!lua\n");
    for (String name : resourceNames) {
      try {
        text.append(Resources.toString(Resources.getResource(Script.class, name), UTF_8));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    source = text.toString();
    digest = Hashing.sha1().hashString(source, UTF_8).toString();
  }

  Object runScript(Jedis client, List<String> keys, List<byte[]> arguments) {
    List<byte[]> encodedKeys = encodeStrings(keys);
    try {
      return client.evalsha(digest.getBytes(UTF_8), encodedKeys, arguments);
    } catch (JedisNoScriptException e) {
      return client.eval(source.getBytes(UTF_8), encodedKeys, arguments);
    }
  }

  void queueScript(Transaction transaction, List<String> keys, List<String> arguments) {
    transaction.eval(source, keys, arguments);
  }

  static List<byte[]> encodeStrings(List<String> texts) {
    return texts.stream().map(text -> text.getBytes(UTF_8)).toList();
  }
}
