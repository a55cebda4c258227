package io.epochlog.coordinator.state.external;

import static io.epochlog.coordinator.state.Refusals.createError;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.coordinator.proto.AttemptRecord;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.rpc.proto.ErrorCode;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The attempts of one log that no commit has superseded, in the order in which they opened. */
public final class AttemptTable {
  private final NavigableMap<Long, Attempt> attempts = new TreeMap<>();

  @StateMachineOnly
  public AttemptTable(List<AttemptRecord> stored) {
    stored.forEach(this::addAttempt);
  }

  @StateMachineOnly
  public List<AttemptRecord> toRecords() {
    return attempts.values().stream().map(Attempt::toRecord).toList();
  }

  /** Returns a copy of the attempts, closed ones included. */
  public List<Attempt> listAttempts() {
    return List.copyOf(attempts.values());
  }

  /**
   * Returns the attempt with {@code number}, or refuses its caller if it is closed or superseded.
   */
  public Attempt getOpenAttempt(long number) {
    Attempt attempt = attempts.get(number);
    if (attempt == null || attempt.isClosed()) {
      throw createError(
          ErrorCode.FENCED,
          "writer attempt %d %s; restore the last checkpoint and open a new writer",
          number,
          attempt == null
              ? "was closed, or superseded by a later attempt's commit"
              : "was closed by its owner, or by the coordinator after a long silence or a loss of checkpoints, or to free or repair its blobs");
    }
    return attempt;
  }

  /** Returns the rows that are staged and not committed. */
  public int countOpenAttempts() {
    return (int) attempts.values().stream().filter(attempt -> !attempt.isClosed()).count();
  }

  public long getStagedRows() {
    return attempts.values().stream().mapToLong(Attempt::getStagedRows).sum();
  }

  /** Returns the stored bytes that are staged and not committed. */
  public long getStagedBytes() {
    return attempts.values().stream().mapToLong(Attempt::getStagedBytes).sum();
  }

  /** Like {@link #getStagedBytes}, without the attempts that are closed. */
  public long getOpenStagedBytes() {
    return attempts.values().stream()
        .filter(attempt -> !attempt.isClosed())
        .mapToLong(Attempt::getStagedBytes)
        .sum();
  }

  /** Returns an estimate of the heap of all attempts, which may differ between members. */
  public long estimateHeapBytes() {
    return attempts.values().stream().mapToLong(Attempt::estimateHeapBytes).sum();
  }

  /** Notes which cuts were staged while no upsert sink required whole updates. */
  @StateMachineOnly
  public void recordFirstUpsertSink() {
    attempts.values().forEach(Attempt::recordFirstUpsertSink);
  }

  @Nullable Attempt findAttempt(long number) {
    return attempts.get(number);
  }

  @CanIgnoreReturnValue
  Attempt addAttempt(AttemptRecord stored) {
    Attempt attempt = new Attempt(stored);
    attempts.put(attempt.getNumber(), attempt);
    return attempt;
  }

  void removeAttempt(Attempt attempt) {
    attempts.remove(attempt.getNumber());
  }
}
