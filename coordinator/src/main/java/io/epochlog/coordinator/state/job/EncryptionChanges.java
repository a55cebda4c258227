package io.epochlog.coordinator.state.job;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobEncryption;
import io.epochlog.rpc.proto.JobSpec;

/** Keeps the key of a log when its encryption settings change. */
final class EncryptionChanges {
  private EncryptionChanges() {}

  /** Returns the settings to store for the {@code requested} ones, or refuses them. */
  static JobEncryption resolveUpdate(JobSpec current, JobEncryption requested) {
    if (!current.hasEncryption()) {
      require(
          current.hasSource(),
          ErrorCode.FAILED_PRECONDITION,
          "the running writers of external job %s would not encrypt their rows; submit a new job with encryption_key_file",
          current.getName());
      return requested.toBuilder().setHasPlaintextBlocks(true).build();
    }
    require(
        requested.getKeyDigest() == current.getEncryption().getKeyDigest(),
        ErrorCode.FAILED_PRECONDITION,
        "the update has another log key than job %s, whose rows would become unreadable",
        current.getName());
    return requested.toBuilder()
        .setHasPlaintextBlocks(current.getEncryption().getHasPlaintextBlocks())
        .build();
  }

  /** Makes the writers and readers load the key with the new settings. */
  static void restartActors(LogState log) {
    log.getSinks().forEach(SinkState::restartReaders);
    if (log.getSpec().hasSource() && !log.hasInputEnded()) {
      log.getWriters().endGeneration();
    }
  }
}
