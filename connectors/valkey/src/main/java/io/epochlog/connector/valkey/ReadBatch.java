package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochlog.client.connector.SinkException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisDataException;

/** Commands that travel in one round trip. Their handlers run in order. */
final class ReadBatch {
  /** Takes a reply, which is a {@link JedisDataException} for an error. */
  interface ReplyHandler {
    void handleReply(@Nullable Object reply) throws SinkException;
  }

  private final CommandBuffer commands;
  private final @Nullable CommitPart dependentPart;
  private final List<ReplyHandler> handlers = new ArrayList<>();

  /** {@code dependentPart} gets each read of fields, unless it is null. */
  ReadBatch(Jedis client, @Nullable CommitPart dependentPart) {
    commands = new CommandBuffer(client, 0);
    this.dependentPart = dependentPart;
  }

  /** Must be the first command, and be followed by {@link #handleRepliesIfGranted}. */
  void requestLock(KeyLock lock) {
    lock.addRequest(commands);
  }

  /** Replaces the keys whose change cancels the connection's next transaction. */
  void watchHashes(List<Group> groups) {
    commands.addCommand(Protocol.Command.UNWATCH, List.of());
    handlers.add(ReadBatch::requireSuccess);
    if (!groups.isEmpty()) {
      commands.addCommand(Protocol.Command.WATCH, Lists.transform(groups, group -> group.key));
      handlers.add(ReadBatch::requireSuccess);
    }
  }

  /** Reads fields of a group's hash. A value is a byte array or null. */
  void readFields(byte[] key, List<byte[]> fields, Consumer<List<?>> consumer) {
    requestFields(key, fields, CommitPart::requireValues, consumer);
  }

  /** Reads fields that may change without an effect on the commit. */
  void readUncompared(byte[] key, List<byte[]> fields, Consumer<List<?>> consumer) {
    requestFields(key, fields, (_, _) -> {}, consumer);
  }

  /** Reads each group's field of a hash that has one for each key. */
  void readMetadata(
      String hashKey, List<Group> groups, BiConsumer<Group, byte @Nullable []> consumer) {
    for (List<Group> page : CommitPart.partitionFields(groups)) {
      requestFields(
          hashKey.getBytes(UTF_8),
          Lists.transform(page, group -> group.key),
          CommitPart::requireMetadata,
          values -> {
            for (int index = 0; index < page.size(); index++) {
              consumer.accept(page.get(index), (byte[]) values.get(index));
            }
          });
    }
  }

  /** Fails if the key has another type than a hash. */
  void checkType(Group group) {
    commands.addCommand(Protocol.Command.HLEN, List.of(group.key));
    handlers.add(ReadBatch::requireSuccess);
  }

  /** Sets {@link Group#storedFieldNames}. */
  void readFieldNames(Group group) {
    commands.addCommand(Protocol.Command.HKEYS, List.of(group.key));
    handlers.add(
        reply ->
            group.storedFieldNames =
                requireList(reply).stream()
                    .map(name -> new String((byte[]) name, UTF_8))
                    .collect(Collectors.toSet()));
  }

  void handleReplies() throws SinkException {
    handleReplies(commands.runCommands());
  }

  /**
   * Is {@link #handleReplies} for reads that have followed {@link #requestLock}. Returns false, and
   * drops the replies, unless the request was granted before them.
   */
  boolean handleRepliesIfGranted(BooleanSupplier isCurrent, KeyLock lock) throws SinkException {
    List<Object> replies = commands.runCommands();
    if (!lock.acceptReply(replies.getFirst()) || !isCurrent.getAsBoolean()) {
      return false;
    }
    handleReplies(replies.subList(1, replies.size()));
    return true;
  }

  private void requestFields(
      byte[] key,
      List<byte[]> fields,
      BiConsumer<CommitPart, CommitPart.FieldValues> recorder,
      Consumer<List<?>> consumer) {
    commands.startCommand(Protocol.Command.HMGET, 1 + fields.size());
    commands.addArgument(key);
    fields.forEach(commands::addArgument);
    handlers.add(
        reply -> {
          List<?> values = requireList(reply);
          if (dependentPart != null) {
            recorder.accept(dependentPart, new CommitPart.FieldValues(key, fields, values));
          }
          consumer.accept(values);
        });
  }

  private void handleReplies(List<Object> replies) throws SinkException {
    for (int index = 0; index < handlers.size(); index++) {
      handlers.get(index).handleReply(replies.get(index));
    }
  }

  private static List<?> requireList(@Nullable Object reply) throws SinkException {
    requireSuccess(reply);
    return (List<?>) requireNonNull(reply);
  }

  private static void requireSuccess(@Nullable Object reply) throws SinkException {
    if (!(reply instanceof JedisDataException error)) {
      return;
    }
    if (!String.valueOf(error.getMessage()).startsWith("WRONGTYPE")) {
      throw error;
    }
    throw new SinkException(
        SinkException.Kind.REJECTED,
        "cannot read a key of the sink as a hash: %s. SCAN with MATCH and TYPE finds a key of another type; delete or rename it"
            .formatted(error.getMessage()),
        error);
  }
}
