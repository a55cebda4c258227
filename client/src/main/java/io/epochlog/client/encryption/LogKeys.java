package io.epochlog.client.encryption;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochlog.core.block.BlockKey;
import io.epochlog.rpc.proto.JobEncryption;
import io.epochlog.rpc.proto.JobSpec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.Key;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Creates and unwraps the key of a log. The cluster stores it only wrapped (RFC 3394) with a key of
 * the user's key file. Each method reads that file, and may throw {@link KeyFileException}.
 */
public final class LogKeys {
  private static final int KEY_BYTES = 32;
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final Pattern KEY_PATTERN = Pattern.compile("[A-Za-z0-9+/_-]{43}=?");
  private static final String KEY_FORMAT =
      "expected 32 bytes in Base64, as 'openssl rand -base64 32' prints them";

  private LogKeys() {}

  /** Creates the key of a log. */
  public static JobEncryption createKey(String keyFile) {
    byte[] secret = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(secret);
    return JobEncryption.newBuilder()
        .setKeyFile(keyFile)
        .setWrappedKey(wrapKey(new SecretKeySpec(secret, "AES"), keyFile))
        .setKeyDigest(Hashing.sha256().hashBytes(secret).asLong())
        .build();
  }

  /** Returns the same key, wrapped with the first key of {@code keyFile}. */
  public static JobEncryption rewrapKey(JobEncryption current, String keyFile) {
    JobEncryption moved = current.toBuilder().setKeyFile(keyFile).build();
    return moved.toBuilder().setWrappedKey(wrapKey(unwrapKey(moved), keyFile)).build();
  }

  /** Returns the key of the job's blocks, or null if the job is not encrypted. */
  public static @Nullable BlockKey loadKey(JobSpec job) {
    JobEncryption encryption = job.getEncryption();
    return job.hasEncryption()
        ? new BlockKey(unwrapKey(encryption).getEncoded(), getFirstEncryptedGeneration(encryption))
        : null;
  }

  private static long getFirstEncryptedGeneration(JobEncryption encryption) {
    boolean isUnknown =
        encryption.getHasPlaintextBlocks() && encryption.getFirstEncryptedGeneration() == 0;
    return isUnknown ? Long.MAX_VALUE : encryption.getFirstEncryptedGeneration();
  }

  private static ByteString wrapKey(Key logKey, String keyFile) {
    try {
      Cipher cipher = Cipher.getInstance("AESWrap");
      cipher.init(Cipher.WRAP_MODE, readKeys(keyFile).get(0));
      return ByteString.copyFrom(cipher.wrap(logKey));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot wrap the log's key", e);
    }
  }

  private static Key unwrapKey(JobEncryption encryption) {
    for (Key userKey : readKeys(encryption.getKeyFile())) {
      try {
        Cipher cipher = Cipher.getInstance("AESWrap");
        cipher.init(Cipher.UNWRAP_MODE, userKey);
        return cipher.unwrap(encryption.getWrappedKey().toByteArray(), "AES", Cipher.SECRET_KEY);
      } catch (InvalidKeyException expected) {
        // The integrity check has failed, so another key has wrapped it.
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("cannot unwrap the log's key", e);
      }
    }
    throw new KeyFileException(
        encryption.getKeyFile(),
        "lacks the key with which the job was last submitted or updated; add that key as a further line");
  }

  private static List<Key> readKeys(String keyFile) {
    List<String> lines = readText(keyFile).replace("\uFEFF", "").lines().toList();
    List<Key> keys = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      if (KEY_PATTERN.matcher(line).matches()) {
        byte[] key = Base64.getDecoder().decode(line.replace('-', '+').replace('_', '/'));
        keys.add(new SecretKeySpec(key, "AES"));
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        throw new KeyFileException(
            keyFile, "has no key in line %d; %s".formatted(index + 1, KEY_FORMAT));
      }
    }
    if (keys.isEmpty()) {
      throw new KeyFileException(keyFile, "has no key; " + KEY_FORMAT);
    }
    return keys;
  }

  private static String readText(String keyFile) {
    try (InputStream input = Files.newInputStream(Path.of(keyFile))) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new KeyFileException(keyFile, "exceeds " + MAX_FILE_BYTES + " bytes; " + KEY_FORMAT);
      }
      return new String(bytes, UTF_8);
    } catch (NoSuchFileException e) {
      throw new KeyFileException(
          keyFile, "does not exist; copy it to every machine that writes or reads the job's rows");
    } catch (IOException e) {
      throw new KeyFileException(keyFile, "cannot be read: " + e);
    }
  }
}
