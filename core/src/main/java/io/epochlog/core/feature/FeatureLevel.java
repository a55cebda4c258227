package io.epochlog.core.feature;

/**
 * The newest release whose commands, messages and stored formats a cluster may write. The level is
 * replicated and never falls. Code checks it before it writes a new format, and reads every format
 * at every level.
 */
public enum FeatureLevel {
  /** The level of release 0.3.0, and of the data of earlier releases. */
  V0_3(3, "0.3"),
  /** The level of release 0.4.0. */
  V0_4(4, "0.4"),
  /** The level of release 0.5.0. */
  V0_5(5, "0.5"),
  /** The level of release 0.6.0. */
  V0_6(6, "0.6");

  /** The lowest level whose stored data this release opens. */
  public static final FeatureLevel OLDEST = V0_3;

  /** The lowest level at which this release runs jobs, and beside nodes of an earlier release. */
  public static final FeatureLevel PREVIOUS = V0_5;

  /** The level of a new cluster. */
  public static final FeatureLevel LATEST = V0_6;

  private final int number;
  private final String displayName;

  FeatureLevel(int number, String displayName) {
    this.number = number;
    this.displayName = displayName;
  }

  /**
   * Returns the highest known level up to {@code number}. Release 0.3.0 sends no level, so 0 is
   * {@link #OLDEST}. A client stays at {@link #LATEST} in a cluster of a later release.
   */
  public static FeatureLevel fromNumber(int number) {
    FeatureLevel highest = OLDEST;
    for (FeatureLevel level : values()) {
      if (level.number <= number) {
        highest = level;
      }
    }
    return highest;
  }

  /** Returns the value in messages, which is also the format version of the Raft files. */
  public int getNumber() {
    return number;
  }

  /** Returns whether this level includes the features of {@code required}. */
  public boolean isAtLeast(FeatureLevel required) {
    return number >= required.number;
  }

  /** Returns whether this release runs jobs in a cluster of this level. */
  public boolean canRunJobs() {
    return isAtLeast(PREVIOUS);
  }

  /** Returns the error message for a job in a cluster of this level, which cannot run it. */
  public String describeHeldJobs() {
    return "the cluster is at feature level %s, at which release %s.0 runs no job; start every node with that release, and run 'epochlog cluster finalize-upgrade'"
        .formatted(this, LATEST);
  }

  /**
   * Returns the error message for {@code feature}, which needs this level, in a cluster below it.
   */
  public String describeRequirement(String feature) {
    return "%s requires feature level %s; upgrade every node, and run 'epochlog cluster finalize-upgrade'"
        .formatted(feature, this);
  }

  @Override
  public String toString() {
    return displayName;
  }
}
