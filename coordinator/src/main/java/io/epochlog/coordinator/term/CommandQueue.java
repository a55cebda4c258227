package io.epochlog.coordinator.term;

import static io.epochlog.coordinator.state.Refusals.createError;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandBatch;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.CommandResults;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.state.EntryCompression;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Replicates commands in order, with a limited number of log entries in flight and the waiting
 * commands batched into the next. Separate queues do not wait for each other.
 */
public final class CommandQueue {
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_WAITING_COUNT = 100_000;

  private static final ByteString BATCH_HEADER =
      CommandBatch.newBuilder()
          .setFormatVersion(MetadataStateMachine.COMMAND_FORMAT_VERSION)
          .build()
          .toByteString();

  /** The least time between entries of checkpoints, so that those of many jobs share one. */
  private static final long CHECKPOINT_SPACING_NANOS = Duration.ofMillis(8).toNanos();

  private record Submission(
      Command command, ByteString encoded, CompletableFuture<CommandResult> result) {}

  private final Term term;
  private final Deque<Submission> waiting = new ArrayDeque<>();
  private final int maxInFlightCount;
  private int inFlightCount;
  private boolean flushRequested;
  private boolean isLingering;
  private long lastCheckpointFlushNanos;
  private long waitingBytes;

  /** Creates an empty queue with one entry in flight. */
  public CommandQueue(Term term) {
    this(term, 1);
  }

  /**
   * Creates an empty queue. With several entries in flight, one may succeed after another failed.
   */
  public CommandQueue(Term term, int maxInFlightCount) {
    this.term = term;
    this.maxInFlightCount = maxInFlightCount;
    lastCheckpointFlushNanos = term.getLoop().getNanoTime() - CHECKPOINT_SPACING_NANOS;
  }

  /**
   * Replicates {@code command} as soon as possible.
   *
   * @return the result once the command is applied. It fails with the state machine's refusal, or
   *     with {@code NOT_LEADER} if the outcome is unknown.
   */
  public CompletableFuture<CommandResult> submitCommand(Command.Builder command) {
    CompletableFuture<CommandResult> result = deferCommand(command);
    flushCommands();
    return result;
  }

  /**
   * Like {@link #submitCommand}, but shares an entry with later commands of the loop's current
   * task.
   */
  public CompletableFuture<CommandResult> submitBatched(Command.Builder command) {
    term.getLoop().execute(this::flushCommands);
    return deferCommand(command);
  }

  /** Like {@link #submitCommand}, for a checkpoint that is serialized as {@code encoded}. */
  public CompletableFuture<CommandResult> submitCheckpoint(
      CommitCheckpoint checkpoint, ByteString encoded) {
    CompletableFuture<CommandResult> result =
        addSubmission(
            Command.newBuilder().setCommitCheckpoint(checkpoint).build(),
            encodeField(Command.COMMIT_CHECKPOINT_FIELD_NUMBER, encoded));
    long delayNanos =
        lastCheckpointFlushNanos + CHECKPOINT_SPACING_NANOS - term.getLoop().getNanoTime();
    if (delayNanos <= 0) {
      flushCheckpoints();
    } else if (!isLingering) {
      isLingering = true;
      term.getLoop()
          .schedule(
              Duration.ofNanos(delayNanos),
              () -> {
                isLingering = false;
                flushCheckpoints();
              });
    }
    return result;
  }

  private void flushCheckpoints() {
    lastCheckpointFlushNanos = term.getLoop().getNanoTime();
    flushCommands();
  }

  /** Like {@link #submitCommand}, but waits for the next {@link #flushCommands}. */
  public CompletableFuture<CommandResult> deferCommand(Command.Builder command) {
    Command built = command.setVerified(term.isMetadataVerified()).build();
    return addSubmission(built, built.toByteString());
  }

  private CompletableFuture<CommandResult> addSubmission(Command command, ByteString encoded) {
    CompletableFuture<CommandResult> result = new CompletableFuture<>();
    if (term.isStopped()) {
      failLater(result, Term.createNotLeaderError());
    } else if (waiting.size() >= MAX_WAITING_COUNT) {
      failLater(
          result,
          createError(
              ErrorCode.OVERLOADED, "%d commands are waiting for replication", waiting.size()));
    } else {
      waiting.add(new Submission(command, encoded, result));
      waitingBytes += encoded.size();
    }
    return result;
  }

  /** Returns whether a command has not been passed to the log yet. */
  public boolean hasWaitingCommands() {
    return !waiting.isEmpty();
  }

  /** Returns the size of the commands that have not been passed to the log yet. */
  public long getWaitingBytes() {
    return waitingBytes;
  }

  /** Replicates the waiting commands, as soon as another entry may be in flight. */
  public void flushCommands() {
    flushRequested = !waiting.isEmpty();
    if (inFlightCount == maxInFlightCount || waiting.isEmpty()) {
      return;
    }
    List<Submission> batch = new ArrayList<>();
    ByteString encoded = BATCH_HEADER;
    while (encoded.size() < MAX_BATCH_BYTES
        && !waiting.isEmpty()
        // A command that may exceed the log's limit must not fail others.
        && (batch.isEmpty() || waiting.element().encoded().size() < MAX_BATCH_BYTES)) {
      Submission next = waiting.remove();
      waitingBytes -= next.encoded().size();
      batch.add(next);
      encoded = encoded.concat(encodeField(CommandBatch.COMMANDS_FIELD_NUMBER, next.encoded()));
    }
    byte[] entry = EntryCompression.compressBatch(encoded.toByteArray());
    flushRequested = !waiting.isEmpty();
    if (entry.length > RaftOptions.MAX_COMMAND_BYTES) {
      failLater(
          batch.getFirst().result(),
          createError(
              ErrorCode.INVALID_ARGUMENT,
              "the change takes %d bytes of the coordinators' log, and the limit is %d; divide the splits among several jobs",
              entry.length,
              RaftOptions.MAX_COMMAND_BYTES));
      flushCommands();
      return;
    }
    inFlightCount++;
    CompletableFuture<byte[]> applied =
        term.isStopped()
            ? CompletableFuture.failedFuture(Term.createNotLeaderError())
            : term.getLog().appendCommand(entry);
    if (batch.size() == 1 && batch.getFirst().command().hasCommitCheckpoint()) {
      term.getStateMachine()
          .prepareCheckpoint(entry, batch.getFirst().command().getCommitCheckpoint());
    } else {
      term.getStateMachine().recordProposal(entry, Lists.transform(batch, Submission::command));
    }
    applied.whenComplete(
        (results, failure) -> completeBatch(batch, failure == null ? results : null));
  }

  private void completeBatch(List<Submission> batch, byte @Nullable [] serializedResults) {
    inFlightCount--;
    List<CommandResult> results =
        serializedResults == null || term.isStopped() ? null : parseResults(serializedResults);
    for (int i = 0; i < batch.size(); i++) {
      CompletableFuture<CommandResult> future = batch.get(i).result();
      if (results == null) {
        failLater(future, Term.createNotLeaderError());
      } else if (results.get(i).hasError()) {
        future.completeExceptionally(new RpcException(results.get(i).getError()));
      } else {
        future.complete(results.get(i));
      }
    }
    if (flushRequested) {
      flushCommands();
    }
  }

  /** The delay keeps a caller that retries at once from spinning while the log refuses entries. */
  private void failLater(CompletableFuture<CommandResult> future, RpcException failure) {
    term.getLoop()
        .schedule(term.getOptions().tickInterval(), () -> future.completeExceptionally(failure));
  }

  /** Returns the serialized field {@code number} with the serialized message {@code value}. */
  private static ByteString encodeField(int number, ByteString value) {
    byte[] prefix = new byte[CodedOutputStream.computeBytesSize(number, value) - value.size()];
    CodedOutputStream output = CodedOutputStream.newInstance(prefix);
    try {
      output.writeTag(number, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(value.size());
    } catch (IOException overflow) {
      throw new IllegalStateException("field " + number + " exceeds its computed size", overflow);
    }
    return ByteString.copyFrom(prefix).concat(value);
  }

  private static List<CommandResult> parseResults(byte[] bytes) {
    try {
      return CommandResults.parseFrom(bytes).getResultsList();
    } catch (InvalidProtocolBufferException malformed) {
      throw new IllegalStateException("the state machine returned malformed results", malformed);
    }
  }
}
