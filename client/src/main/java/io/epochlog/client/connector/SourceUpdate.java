package io.epochlog.client.connector;

import java.util.List;

/**
 * A change of a source under which its offsets stay valid. No split is ever removed.
 *
 * @param options replace the stored options
 * @param addedSplitIds splits that the job gets besides its present ones
 * @param orderBarrier whether a key may be in another split after the update than before it, so
 *     that a sink that requires key order must not deliver rows of both sides together
 * @param dependsOnOffsets whether the update becomes invalid if the job reads on, as an earlier end
 *     does. It then applies only at the offsets of the {@link SourceState}.
 * @param hasMovedKeys whether the saved rows may have a key in another split than later rows,
 *     although no sink requires key order. No later sink that does gets those rows.
 */
public record SourceUpdate(
    ConnectorOptions options,
    List<String> addedSplitIds,
    boolean orderBarrier,
    boolean dependsOnOffsets,
    boolean hasMovedKeys) {

  /** Creates an update that records nothing about the saved rows. */
  public SourceUpdate(
      ConnectorOptions options,
      List<String> addedSplitIds,
      boolean orderBarrier,
      boolean dependsOnOffsets) {
    this(options, addedSplitIds, orderBarrier, dependsOnOffsets, /* hasMovedKeys= */ false);
  }

  /** Creates an update after which each key stays in its split. */
  public SourceUpdate(ConnectorOptions options, List<String> addedSplitIds) {
    this(options, addedSplitIds, /* orderBarrier= */ false, /* dependsOnOffsets= */ false);
  }

  /** Creates an update that adds no split. */
  public SourceUpdate(ConnectorOptions options) {
    this(options, List.of());
  }
}
