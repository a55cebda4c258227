package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisNoScriptException;

/** The Lua scripts of the sink. */
enum Script {
  CLAIM("common.lua", "claim.lua"),
  CLEAR("clear.lua"),
  MERGE_UPDATES("merge-updates.lua"),
  HORIZON("horizon.lua"),
  TIMELINE("timeline.lua"),
  LOCK("common.lua", "lock.lua"),
  UNLOCK("common.lua", "unlock.lua"),
  CHECK_PART("common.lua", "part.lua", "check-part.lua"),
  COMMIT("common.lua", "part.lua", "progress.lua", "commit.lua"),
  END_TRANSACTION(
      "undeclared-keys.lua", "common.lua", "part.lua", "progress.lua", "end-transaction.lua"),
  CONTINUE_COMMIT("common.lua", "part.lua", "continue-commit.lua");

  private final String source;
  private final String digest;

  @SuppressWarnings("deprecation") // The server identifies a script by its SHA-1 digest.
  Script(String... resourceNames) {
    // Without this flag, a server without free memory refuses the whole script before it starts.
    String header = name().equals("UNLOCK") ? "#!lua flags=allow-oom\n" : "#!lua\n";
    source = header + readSource(resourceNames).replaceAll("(?m)^ *(--.*\n)?", "");
    digest = Hashing.sha1().hashString(source, UTF_8).toString();
  }

  /** Returns the concatenation of Lua files. */
  static String readSource(String... resourceNames) {
    StringBuilder text = new StringBuilder();
    for (String name : resourceNames) {
      try {
        text.append(Resources.toString(Resources.getResource(Script.class, name), UTF_8));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return text.toString();
  }

  Object runScript(Jedis client, List<byte[]> keys, List<byte[]> arguments) {
    CommandBuffer commands = new CommandBuffer(client, 0);
    addCall(commands, keys, arguments);
    Object reply = commands.runCommands().getFirst();
    if (reply instanceof JedisNoScriptException) {
      return client.eval(source.getBytes(UTF_8), keys, arguments);
    }
    if (reply instanceof JedisDataException error) {
      throw error;
    }
    return reply;
  }

  /**
   * The reply is a {@link JedisNoScriptException} until {@link #runScript} has loaded the script.
   */
  void addCall(CommandBuffer commands, List<byte[]> keys, List<byte[]> arguments) {
    List<byte[]> command =
        new ArrayList<>(List.of(digest.getBytes(UTF_8), Protocol.toByteArray(keys.size())));
    command.addAll(keys);
    command.addAll(arguments);
    commands.addCommand(Protocol.Command.EVALSHA, command);
  }

  /**
   * Adds a call that declares no key, and that does not depend on the server's cache of scripts.
   */
  void addSource(CommandBuffer commands, List<byte[]> arguments) {
    commands.startCommand(Protocol.Command.EVAL, 2 + arguments.size());
    commands.addArgument(source.getBytes(UTF_8));
    commands.addArgument(Protocol.toByteArray(0));
    arguments.forEach(commands::addArgument);
  }

  void queueScript(Transaction transaction, List<String> keys, List<String> arguments) {
    transaction.eval(source, keys, arguments);
  }

  static List<byte[]> encodeStrings(List<String> texts) {
    return texts.stream().map(text -> text.getBytes(UTF_8)).toList();
  }
}
