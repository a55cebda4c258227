package io.epochlog.client.connector;

import io.epochlog.core.schema.Schema;
import java.util.List;
import java.util.Set;

/**
 * What the cluster stores about the source of a present or dropped job.
 *
 * @param options as {@link SourceFactory#resolveOptions} or the last update returned them
 * @param splits with the offsets of the last checkpoint
 * @param active whether the job still reads, so that the offsets advance; false once it has been
 *     dropped or its input has ended
 * @param drained whether every sink has committed every row before the offsets
 * @param startSplits in {@link SourceFactory#findReplayedInput}, the offsets before which the table
 *     has got no input from the job. It is empty if the table may have all of it.
 * @param requirements in {@link SourceFactory#resolveUpdate}, those of the job's present sinks
 * @param vnodePeriod in {@link SourceFactory#resolveUpdate}, a key has the same vnode in any two
 *     splits, also added ones, whose indexes differ by a multiple of it; 0 if there is no such
 *     number
 */
public record SourceState(
    ConnectorOptions options,
    List<Split> splits,
    boolean active,
    Schema schema,
    boolean drained,
    List<Split> startSplits,
    Set<InputRequirement> requirements,
    int vnodePeriod) {
  /** Creates a state without a {@code vnodePeriod}. */
  public SourceState(
      ConnectorOptions options,
      List<Split> splits,
      boolean active,
      Schema schema,
      boolean drained,
      List<Split> startSplits,
      Set<InputRequirement> requirements) {
    this(options, splits, active, schema, drained, startSplits, requirements, 0);
  }

  /** Creates a state whose sinks may have any requirement. */
  public SourceState(
      ConnectorOptions options,
      List<Split> splits,
      boolean active,
      Schema schema,
      boolean drained,
      List<Split> startSplits) {
    this(options, splits, active, schema, drained, startSplits, Set.of(InputRequirement.values()));
  }

  /** Creates a state without {@code startSplits}. */
  public SourceState(
      ConnectorOptions options,
      List<Split> splits,
      boolean active,
      Schema schema,
      boolean drained) {
    this(options, splits, active, schema, drained, List.of());
  }

  /** Returns this state for sinks that have {@code newRequirements}. */
  public SourceState withRequirements(Set<InputRequirement> newRequirements) {
    return new SourceState(
        options, splits, active, schema, drained, startSplits, newRequirements, vnodePeriod);
  }

  /** Returns this state with another {@code vnodePeriod}. */
  public SourceState withVnodePeriod(int newPeriod) {
    return new SourceState(
        options, splits, active, schema, drained, startSplits, requirements, newPeriod);
  }

  /** Returns the ids of the splits, in the order in which the job got them. */
  public List<String> getSplitIds() {
    return splits.stream().map(Split::id).toList();
  }
}
