package io.epochlog.coordinator.state;

import static com.google.common.base.Preconditions.checkState;

import io.epochlog.coordinator.state.external.ExternalLog;
import io.epochlog.core.feature.FeatureLevel;

/** Applies the command that raises the feature level. The leader has validated it. */
final class FeatureLevelUpgrade {
  private final ClusterState state;

  FeatureLevelUpgrade(ClusterState state) {
    this.state = state;
  }

  /** Raises the level to {@code levelNumber}, unless it has reached that. */
  void raiseLevel(int levelNumber) {
    // A refusal would make this member diverge from those that know the level.
    checkState(
        levelNumber <= FeatureLevel.LATEST.getNumber(),
        "a log entry raises the feature level to number %s of a later release; upgrade this coordinator",
        levelNumber);
    FeatureLevel level = FeatureLevel.fromNumber(levelNumber);
    if (!state.getFeatureLevel().isAtLeast(level)) {
      state.setFeatureLevel(level);
      state.getLogs().forEach(this::upgradeLog);
    }
  }

  /** A source or a sink keeps the level at which it was created, so each is created again. */
  private void upgradeLog(LogState log) {
    OrderBarriers.prepareChecks(log);
    if (log.getSpec().hasSource()) {
      log.getWriters().endGeneration();
    } else {
      new ExternalLog(log, state).exemptEarlierKeyMapping();
    }
    log.getSinks().forEach(sink -> sink.getReaders().endGeneration());
  }
}
