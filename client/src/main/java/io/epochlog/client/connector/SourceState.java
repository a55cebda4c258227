package io.epochlog.client.connector;

import io.epochlog.core.schema.Schema;
import java.util.List;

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
 */
public record SourceState(
    ConnectorOptions options,
    List<Split> splits,
    boolean active,
    Schema schema,
    boolean drained,
    List<Split> startSplits) {
  /** Creates a state without {@code startSplits}. */
  public SourceState(
      ConnectorOptions options,
      List<Split> splits,
      boolean active,
      Schema schema,
      boolean drained) {
    this(options, splits, active, schema, drained, List.of());
  }

  /** Returns the ids of the splits, in the order in which the job got them. */
  public List<String> getSplitIds() {
    return splits.stream().map(Split::id).toList();
  }
}
