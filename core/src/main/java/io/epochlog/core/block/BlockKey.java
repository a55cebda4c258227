package io.epochlog.core.block;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The secret from which the keys of one log's blocks are derived. Immutable. */
public final class BlockKey {
  private static final String ALGORITHM = "HmacSHA256";

  private final SecretKeySpec secret;
  private final long firstEncryptedGeneration;

  /**
   * Creates a key.
   *
   * @param firstEncryptedGeneration only writers of earlier generations have written plaintext
   *     blocks
   */
  public BlockKey(byte[] secret, long firstEncryptedGeneration) {
    this.secret = new SecretKeySpec(secret, ALGORITHM);
    this.firstEncryptedGeneration = firstEncryptedGeneration;
  }

  boolean acceptsPlaintext(BlockTag tag) {
    return tag.generation().value() < firstEncryptedGeneration;
  }

  /** Returns the AES-256 key for {@code context}. */
  SecretKeySpec deriveKey(byte[] context) throws GeneralSecurityException {
    Mac mac = Mac.getInstance(ALGORITHM);
    mac.init(secret);
    return new SecretKeySpec(mac.doFinal(context), "AES");
  }
}
