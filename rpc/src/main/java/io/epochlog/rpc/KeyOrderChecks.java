package io.epochlog.rpc;

import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;

/** Derives from the replicated specs what keeps the rows of each key in order for a sink. */
public final class KeyOrderChecks {
  /** The unproven requirement of upsert sinks that no epoch ends within an update. */
  public static final String PAIRED_UPDATES = "PAIRED_UPDATES";

  /** What covers one sink. */
  public enum Check {
    /** The sink's result does not depend on the order of a key's rows. */
    NOT_NEEDED,
    /** The source or the writers keep each key in one split, except across an order barrier. */
    SOURCE,
    /** The sink's transactions stop at a key from a second split. */
    SINK,
    /** The sink's {@code version_column} orders the rows of different splits. */
    VERSION
  }

  private KeyOrderChecks() {}

  /** Returns the check that covers {@code sink}. */
  public static Check selectCheck(JobSpec job, SinkSpec sink) {
    if (!requiresKeyOrder(sink)) {
      return hasVersionColumn(sink) ? Check.VERSION : Check.NOT_NEEDED;
    }
    boolean isPlacementChecked =
        job.hasSource() ? job.getSource().getChecksKeyPlacement() : !job.getHasUnprovenKeyMapping();
    return isPlacementChecked || requiresFixedVnodes(sink) ? Check.SOURCE : Check.SINK;
  }

  /** Returns whether {@code sink} was stored with the input requirement {@code KEY_ORDER}. */
  public static boolean requiresKeyOrder(SinkSpec sink) {
    return sink.getInputRequirementsList().contains("KEY_ORDER");
  }

  /** Returns whether a moved key would be in two shards, or twice in one coordinated commit. */
  public static boolean requiresFixedVnodes(SinkSpec sink) {
    return requiresKeyOrder(sink) && (sink.getShardCount() > 1 || sink.getCoordinated());
  }

  /** Returns whether {@code sink} has the option {@code version_column}. */
  public static boolean hasVersionColumn(SinkSpec sink) {
    return sink.getConnector().getOptionsList().stream()
        .anyMatch(
            option -> option.getKey().equals("version_column") && option.getValuesCount() > 0);
  }

  /** Returns whether the option {@code mode} of {@code sink} has that value. */
  public static boolean hasMode(SinkSpec sink, String mode) {
    return sink.getConnector().getOptionsList().stream()
        .filter(option -> option.getKey().equals("mode"))
        .flatMap(option -> option.getValuesList().stream())
        .anyMatch(value -> value.strip().equalsIgnoreCase(mode));
  }
}
