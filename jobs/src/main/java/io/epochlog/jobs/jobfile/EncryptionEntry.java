package io.epochlog.jobs.jobfile;

import io.epochlog.client.encryption.KeyFileException;
import io.epochlog.client.encryption.LogKeys;
import io.epochlog.jobs.common.YamlValue;
import io.epochlog.rpc.proto.JobEncryption;
import io.epochlog.rpc.proto.JobSpec;
import java.util.Optional;

/** The {@code encryption_key_file} of a job file. */
final class EncryptionEntry {
  static final String KEY = "encryption_key_file";

  private EncryptionEntry() {}

  /**
   * Returns the settings that {@code root} asks for. They keep the key that {@code current} has.
   */
  static Optional<JobEncryption> parseEncryption(YamlValue root, JobSpec current) {
    Optional<YamlValue> field = root.findField(KEY);
    if (field.isEmpty()) {
      if (current.hasEncryption()) {
        throw root.createError(
            "expected '%s: %s'; the encryption of a job cannot be removed"
                .formatted(KEY, current.getEncryption().getKeyFile()));
      }
      return Optional.empty();
    }
    String keyFile = root.getBaseDirectory().resolve(field.get().getText()).normalize().toString();
    try {
      return Optional.of(
          current.hasEncryption()
              ? LogKeys.rewrapKey(current.getEncryption(), keyFile)
              : LogKeys.createKey(keyFile));
    } catch (KeyFileException e) {
      throw field.get().createError(e.getProblem());
    }
  }
}
