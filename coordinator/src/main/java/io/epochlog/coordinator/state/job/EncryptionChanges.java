package io.epochlog.coordinator.state.job;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobEncryption;
import io.epochlog.rpc.proto.JobSpec;

/** Keeps the key of a log when its encryption settings change. */
public final class EncryptionChanges {
  private EncryptionChanges() {}

  /** Returns the settings to store for the {@code requested} ones, or refuses them. */
  static JobEncryption resolveUpdate(LogState log, JobEncryption requested, FeatureLevel level) {
    JobSpec current = log.getSpec();
    JobEncryption.Builder resolved = requested.toBuilder();
    if (level.isAtLeast(FeatureLevel.V0_5)) {
      resolved.setFirstEncryptedGeneration(
          current.hasEncryption()
              ? current.getEncryption().getFirstEncryptedGeneration()
              : getNextGeneration(log));
    }
    if (!current.hasEncryption()) {
      require(
          current.hasSource(),
          ErrorCode.FAILED_PRECONDITION,
          "the running writers of external job %s would not encrypt their rows; submit a new job with encryption_key_file",
          current.getName());
      return resolved.setHasPlaintextBlocks(true).build();
    }
    require(
        requested.getKeyDigest() == current.getEncryption().getKeyDigest(),
        ErrorCode.FAILED_PRECONDITION,
        "the update has another log key than job %s, whose rows would become unreadable",
        current.getName());
    return resolved.setHasPlaintextBlocks(current.getEncryption().getHasPlaintextBlocks()).build();
  }

  /** Follows the raise to feature level 0.5. Nothing has recorded when the log got its key. */
  @StateMachineOnly
  public static void limitPlaintextBlocks(LogState log) {
    if (log.getSpec().getEncryption().getHasPlaintextBlocks()) {
      JobSpec.Builder spec = log.getSpec().toBuilder();
      spec.getEncryptionBuilder().setFirstEncryptedGeneration(getNextGeneration(log));
      log.setSpec(spec.build());
    }
  }

  private static long getNextGeneration(LogState log) {
    return log.getWriters().getGeneration().value() + 1;
  }

  /** Makes the writers and readers load the key with the new settings. */
  static void restartActors(LogState log) {
    log.getSinks().forEach(SinkState::restartReaders);
    if (log.getSpec().hasSource() && !log.hasInputEnded()) {
      log.getWriters().endGeneration();
    }
  }
}
