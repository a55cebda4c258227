package io.epochlog.client.connector;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A replayable input, divided into splits. Thread-safe. */
public interface Source {
  /** Lists the splits. The first list is bound to vnode ranges in its order. */
  List<String> discoverSplits() throws IOException;

  /**
   * Checks that the input can meet the requirements that this source was created with. The command
   * line calls it before it submits a job or gives it a new requirement.
   *
   * @throws InvalidOptionException if the input cannot meet one
   */
  default void checkInput() throws IOException {}

  /**
   * Runs in place of {@link #checkInput} if only the source's options change from {@code previous},
   * so that a source need not repeat an expensive check.
   */
  default void checkUpdatedInput(ConnectorOptions previous) throws IOException {
    checkInput();
  }

  /**
   * Returns those of {@code gained} that the rows before the offsets of {@code splits} may not
   * meet, because they were read without them. No sink that has such a requirement gets those rows.
   * A command calls it again with later offsets until it can commit at them, so only the first call
   * on an instance should be slow.
   */
  default Set<InputRequirement> findUnprovenRequirements(
      Set<InputRequirement> gained, List<Split> splits) throws IOException {
    return Set.of();
  }

  /**
   * Returns options that record that the rows before the offsets of {@code splits} need only the
   * requirements {@code previous}. A change of sinks stores them, unless a sink that gains a
   * requirement may get such a row.
   */
  default Map<String, List<String>> createRequirementOptions(
      Set<InputRequirement> previous, List<Split> splits) {
    return Map.of();
  }

  /**
   * Says why a key may have rows in two of {@code splitIds}, which include the splits that the job
   * has finished. A command calls it if no sink could detect such a key, and may call it again as
   * it does {@link #findUnprovenRequirements}.
   */
  default Optional<String> findSharedKey(List<String> splitIds) throws IOException {
    if (!isPartitionedByKey()) {
      return Optional.of("the source cannot show that each key is in one split");
    }
    checkInput();
    return Optional.empty();
  }

  /**
   * Refuses an update whose {@code addedIds} may have a key of the job's other splits. A command
   * calls it if the sinks cannot compare their rows with all saved ones.
   *
   * @throws InvalidOptionException with a way to continue
   */
  default void checkAddedSplits(List<String> previousIds, List<String> addedIds)
      throws IOException {
    Optional<String> conflict =
        isPartitionedByKey()
            ? findSharedKey(Stream.concat(previousIds.stream(), addedIds.stream()).toList())
            : Optional.empty();
    if (conflict.isPresent()) {
      throw new InvalidOptionException("partitioned_by_key", conflict.get());
    }
  }

  /**
   * Returns, without I/O, whether a key may have changed its split before the offsets of {@code
   * splits}, at another point than an order barrier or an update with {@link
   * SourceUpdate#hasMovedKeys}.
   */
  default boolean mayHaveMovedKeys(List<Split> splits) {
    return false;
  }

  /** Returns whether {@link #discoverSplits} is to be called again while the job runs. */
  default boolean canAddSplits() {
    return false;
  }

  /** Returns whether each key is known to stay in one split. */
  default boolean isPartitionedByKey() {
    return false;
  }

  /**
   * Returns, without I/O, whether a source with these options and the requirement {@link
   * InputRequirement#KEY_ORDER} never appends rows of one key from two splits, except across an
   * order barrier. Otherwise each {@link KeyOrderCheckingSink} checks that itself.
   */
  default boolean checksKeyPlacement() {
    return false;
  }

  /** Returns whether the source itself enforces the option {@code rows_per_second}. */
  default boolean isSelfPaced() {
    return false;
  }

  /**
   * Sets, before the first reader is created, the account from which all readers reserve the heap
   * that they hold between polls. The worker closes readers when other jobs need that memory, and
   * creates them again from their offsets.
   */
  default void setMemoryAccount(MemoryAccount account) {}

  /** Returns what reports the lag of this source's splits. */
  default Optional<SourceMonitor> getMonitor() {
    return Optional.empty();
  }

  /** Creates the reader of one actor. It must not block: input is opened by the first poll. */
  SourceReader createReader(List<Split> splits);
}
