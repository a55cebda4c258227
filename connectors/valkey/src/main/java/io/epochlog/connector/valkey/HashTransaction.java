package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisDataException;

/**
 * Commits a part with {@code MULTI}, in which an {@code HSET} costs the server half as much as in a
 * script. {@code WATCH} cancels the transaction if any client has written a hash since it was read.
 *
 * <p>No command of a transaction can cancel the others. So its last is {@code end-transaction.lua},
 * which checks the fence after the assignments, and undoes them if it cannot commit. No other
 * client sees the state in between.
 */
final class HashTransaction {
  /** Stays in the progress hash, and stops the sink, if the script has not run. */
  private static final byte[] TRANSACTION_FIELD = "open_transaction".getBytes(UTF_8);

  private static final int EXPECTED_BYTES_PER_KEY = 200;

  private final Jedis client;
  private final byte[] progressKey;
  private final byte[] token;
  private final List<CommitPart.FieldUpdate> updates;
  private final byte[] packedPart;

  HashTransaction(Jedis client, byte[] progressKey, byte[] token, CommitPart part) {
    this.client = client;
    this.progressKey = progressKey;
    this.token = token;
    updates = part.takeReversibleUpdates();
    packedPart = part.packWithoutReads();
  }

  /**
   * Returns the script's result, or null if a watched hash has changed.
   *
   * @param progressArguments those of {@code progress.lua}, without the part
   * @param errorCount see {@link KeyLock#getErrorCount}
   */
  @Nullable Object runTransaction(
      List<byte[]> scriptKeys, List<byte[]> progressArguments, byte[] errorCount) {
    CommandBuffer commands = new CommandBuffer(client, EXPECTED_BYTES_PER_KEY * updates.size());
    commands.addCommand(Protocol.Command.MULTI, List.of());
    commands.addCommand(Protocol.Command.HSETNX, List.of(progressKey, TRANSACTION_FIELD, token));
    List<CommitPart.FieldValues> previous = new ArrayList<>(updates.size());
    for (CommitPart.FieldUpdate update : updates) {
      if (addAssignment(commands, update)) {
        previous.add(update.stored());
      }
    }
    List<byte[]> arguments = new ArrayList<>(progressArguments);
    Collections.addAll(
        arguments, packedPart, MessagePack.packValues(CommitPart.packReads(previous)), errorCount);
    arguments.addAll(scriptKeys);
    Script.END_TRANSACTION.addSource(commands, arguments);
    commands.addCommand(Protocol.Command.EXEC, List.of());

    List<Object> replies = commands.runCommands();
    for (Object reply : replies) {
      if (reply instanceof JedisDataException error) {
        throw error;
      }
    }
    if (!(replies.getLast() instanceof List<?> results)) {
      return null;
    }
    if (results.getLast() instanceof JedisDataException error) {
      // The script reports its own checks as a list, so the server has refused to start it.
      if (String.valueOf(error.getMessage()).startsWith("NOPERM")) {
        restoreFields(previous, results);
      }
      throw error;
    }
    if (results.getLast() instanceof List<?> failure) {
      throw new JedisDataException(new String((byte[]) failure.getFirst(), UTF_8));
    }
    return results.getLast();
  }

  /** Returns false if the update changes no field. */
  private static boolean addAssignment(CommandBuffer commands, CommitPart.FieldUpdate update) {
    CommitPart.FieldValues assigned = update.assigned();
    int changeCount = 0;
    for (int index = 0; index < assigned.fields().size(); index++) {
      changeCount += update.changesField(index) ? 1 : 0;
    }
    if (changeCount == 0) {
      return false;
    }
    commands.startCommand(Protocol.Command.HSET, 1 + 2 * changeCount);
    commands.addArgument(assigned.key());
    for (int index = 0; index < assigned.fields().size(); index++) {
      if (update.changesField(index)) {
        commands.addArgument(assigned.fields().get(index));
        commands.addArgument(requireNonNull(assigned.getValue(index)));
      }
    }
    return true;
  }

  /** Undoes the assignments that have run, after the ACL has forbidden scripts since. */
  private void restoreFields(List<CommitPart.FieldValues> previous, List<?> results) {
    CommandBuffer commands = new CommandBuffer(client, EXPECTED_BYTES_PER_KEY * previous.size());
    for (int keyIndex = 0; keyIndex < previous.size(); keyIndex++) {
      CommitPart.FieldValues stored = previous.get(keyIndex);
      boolean hasRun = results.get(1 + keyIndex) instanceof Long;
      for (int index = 0; hasRun && index < stored.fields().size(); index++) {
        byte[] field = stored.fields().get(index);
        byte[] value = stored.getValue(index);
        if (value == null) {
          commands.addCommand(Protocol.Command.HDEL, List.of(stored.key(), field));
        } else {
          commands.addCommand(Protocol.Command.HSET, List.of(stored.key(), field, value));
        }
      }
    }
    if (commands.runCommands().stream().allMatch(Long.class::isInstance)
        && Objects.equals(results.getFirst(), 1L)) {
      client.hdel(progressKey, TRANSACTION_FIELD);
    }
  }
}
