package io.epochlog.coordinator.state;

import static com.google.common.base.Preconditions.checkState;

import io.epochlog.coordinator.state.external.ExternalLog;
import io.epochlog.coordinator.state.job.EncryptionChanges;
import io.epochlog.coordinator.state.sink.SinkState;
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
    FeatureLevel previousLevel = state.getFeatureLevel();
    if (previousLevel.isAtLeast(level)) {
      return;
    }
    state.setFeatureLevel(level);
    for (LogState log : state.getLogs()) {
      if (!previousLevel.isAtLeast(FeatureLevel.V0_4)) {
        upgradeLogFromLevel03(log);
      }
      if (!previousLevel.isAtLeast(FeatureLevel.V0_5) && level.isAtLeast(FeatureLevel.V0_5)) {
        if (!previousLevel.isAtLeast(FeatureLevel.V0_4)) {
          log.getSinks().forEach(SinkState::applyPendingAdoption);
        }
        log.getSinks().forEach(sink -> sink.recordExemptInput(log));
        log.getSinks().forEach(sink -> sink.getClaims().recordPossiblePromotions());
        EncryptionChanges.limitPlaintextBlocks(log);
      }
      endGenerations(log);
    }
  }

  private void upgradeLogFromLevel03(LogState log) {
    OrderBarriers.prepareChecks(log);
    if (!log.getSpec().hasSource()) {
      new ExternalLog(log, state).exemptEarlierKeyMapping();
    }
  }

  /**
   * A source or a sink keeps the level at which it was created, so each is created again. Nothing
   * would restart a consumer's readers, which the raise of release 0.4.0 ends too.
   */
  private void endGenerations(LogState log) {
    if (log.getSpec().hasSource()) {
      log.getWriters().endGeneration();
    }
    boolean keepsConsumers = state.getFeatureLevel().isAtLeast(FeatureLevel.V0_5);
    log.getSinks().stream()
        .filter(sink -> !(keepsConsumers && sink.getSpec().getConsumer()))
        .forEach(sink -> sink.getReaders().endGeneration());
  }
}
