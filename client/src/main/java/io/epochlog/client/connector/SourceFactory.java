package io.epochlog.client.connector;

import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A type of source, found with {@link java.util.ServiceLoader}. */
public interface SourceFactory {
  /** The keys that every source has. They say nothing about which input is read. */
  Set<String> COMMON_KEYS = Set.of("rows_per_second", "partitioned_by_key");

  /**
   * While the stored options have this key, the end of all splits does not end the job. The
   * coordinator removes the key, adds an {@linkplain SourceUpdate#orderBarrier order barrier}, and
   * starts the source again at its offsets. The values belong to the source.
   */
  String ORDER_BARRIER_KEY = "order_barrier_offsets";

  /** The logger whose messages a command prints, for the progress of a long check. */
  String NOTICE_LOGGER = "io.epochlog.notice";

  /** Returns the value of {@code type} in a job file. */
  String getType();

  /** Returns the schema to use when the job file has none. */
  default Optional<Schema> getDefaultSchema(ConnectorOptions options) {
    return Optional.empty();
  }

  /**
   * Runs once, when the job is submitted, and returns the options to store. A source fixes here
   * what must be the same on every worker and after every restart, such as a start time.
   */
  default ConnectorOptions resolveOptions(ConnectorOptions options) throws IOException {
    return options;
  }

  /** Like {@link #resolveOptions(ConnectorOptions)}, for a source that needs the job's schema. */
  default ConnectorOptions resolveOptions(ConnectorOptions options, Schema schema)
      throws IOException {
    return resolveOptions(options);
  }

  /**
   * Validates the options and creates the source, without I/O. Every supported key must be read
   * from {@code options} here, because a key that is never read is reported as unknown.
   *
   * @throws InvalidOptionException if an option is missing or wrong
   */
  Source createSource(ConnectorOptions options, Schema schema, int vnodeCount);

  /**
   * Creates the source for sinks that together have {@code requirements}. A source that can fail
   * one overrides this, refuses in {@link Source#checkInput}, and stops a split before it appends a
   * row that would make a table wrong. When the requirements change, the job's writers restart from
   * the last checkpoint with a new source.
   */
  default Source createSource(
      ConnectorOptions options, Schema schema, int vnodeCount, Set<InputRequirement> requirements) {
    return createSource(options, schema, vnodeCount);
  }

  /**
   * Runs in place of {@link #resolveOptions} when a job is updated. It refuses a change under which
   * the offsets would be invalid, and carries over what was resolved at submission.
   *
   * <p>By default only the {@link #COMMON_KEYS} can change. The base directory and the keys that
   * {@link #resolveOptions} adds carry over.
   *
   * @param requested the options in the job file, with that file's directory
   * @throws InvalidOptionException for a key that cannot change
   */
  default SourceUpdate resolveUpdate(SourceState current, ConnectorOptions requested)
      throws IOException {
    ConnectorOptions stored = current.options();
    ConnectorOptions rebased = requested.withBaseDirectory(stored.getBaseDirectory());
    ConnectorOptions resolved = resolveOptions(rebased);
    Set<String> changedKeys =
        rebased.withDefaults(stored, resolved.getValuesByKey().keySet()).findChangedKeys(stored);
    changedKeys.retainAll(resolved.findChangedKeys(stored));
    ConnectorOptions updated = stored;
    for (String key : changedKeys) {
      if (!COMMON_KEYS.contains(key)) {
        throw new InvalidOptionException(
            key,
            "cannot change, because source type %s does not declare that its offsets stay valid"
                .formatted(getType()));
      }
      updated = updated.withOption(key, resolved.getList(key).toArray(String[]::new));
    }
    return new SourceUpdate(updated);
  }

  /**
   * Returns the options under which the job passes {@code records} if it rejects them.
   *
   * @param records as the user gave them to {@code job skip}
   * @throws InvalidOptionException if one does not name unread input
   */
  default ConnectorOptions skipRecords(SourceState current, List<String> records)
      throws IOException {
    throw new InvalidOptionException(
        "type", "source type " + getType() + " cannot skip records; correct its input");
  }

  /**
   * Writes what the offsets of {@code saved} record as pending, such as dead letters. {@code job
   * drop} calls it, because no worker does so afterwards. It must be idempotent, and safe while the
   * job runs.
   */
  default void writePendingOutput(SourceState saved) throws IOException {}

  /**
   * Describes input that has changed since the job read it to its end. No reader runs then, so
   * {@code job wait} asks before it reports success. Its machine may have no access to the input.
   */
  default Optional<String> findChangedInput(SourceState ended) {
    return Optional.empty();
  }

  /**
   * Returns the ids that {@link SinkFactory#identifyTargets} of this type gives the inputs that a
   * source with these options reads without an end. A sink that writes one would get its own rows.
   */
  default Set<String> identifyUnboundedInputs(ConnectorOptions options) {
    return Set.of();
  }

  /**
   * Returns whether a key is in the split of the same index in all jobs with equal split counts, as
   * under a partitioner. Otherwise two jobs may send it to different shards of a shared table.
   */
  default boolean hasStableKeyPlacement() {
    return false;
  }

  /**
   * Returns false if a source never writes a retraction with its whole former row under {@link
   * InputRequirement#COMPLETE_HISTORY}. A query with GROUP BY then needs no counts beside its sums,
   * and stops at any retraction.
   */
  default boolean canRetractWholeRows() {
    return true;
  }

  /**
   * Names input whose splits have other indexes under {@code options} than under {@code other}, the
   * options of another job of this source type. Its keys would reach other shards of a shared
   * table.
   */
  default Optional<String> findReorderedInput(ConnectorOptions other, ConnectorOptions options) {
    return Optional.empty();
  }

  /**
   * Names input that another job of this source type has read or will read, and that a job with
   * {@code options} would read again from the start of {@code splitIds}. The command line asks when
   * both jobs write one table.
   *
   * <p>By default that is any split with the same id, whatever the options, because a job is most
   * often submitted again with one option changed.
   *
   * @param options as resolved for the new job
   * @return a phrase such as {@code file /data/a.csv}, or nothing if the inputs are disjoint
   */
  default Optional<String> findReplayedInput(
      SourceState other, ConnectorOptions options, List<String> splitIds) throws IOException {
    Set<String> otherIds = Set.copyOf(other.getSplitIds());
    return splitIds.stream().filter(otherIds::contains).findFirst().map(id -> "split " + id);
  }

  /**
   * Names input in {@code splitIds} of a job with {@code options} that is older than input which
   * the job {@code other} writes into the same table. A sink that keeps the last value of a key
   * must not get it.
   */
  default Optional<String> findOlderInput(
      SourceState other, ConnectorOptions options, List<String> splitIds) {
    return Optional.empty();
  }

  /**
   * Returns the changes of {@code options} that make a job end at the {@linkplain
   * SourceState#startSplits start splits} of {@code other}, as text for an error message.
   */
  default Optional<String> describeBackfillOptions(SourceState other, ConnectorOptions options) {
    return Optional.empty();
  }
}
