package io.epochlog.core.block;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The secret from which the keys of one log's blocks are derived. Immutable. */
public final class BlockKey {
  private static final String ALGORITHM = "HmacSHA256";

  private final SecretKeySpec secret;
  private final boolean acceptsPlaintext;

  /**
   * Creates a key.
   *
   * @param acceptsPlaintext whether the log has blocks from before it was encrypted
   */
  public BlockKey(byte[] secret, boolean acceptsPlaintext) {
    this.secret = new SecretKeySpec(secret, ALGORITHM);
    this.acceptsPlaintext = acceptsPlaintext;
  }

  boolean acceptsPlaintext() {
    return acceptsPlaintext;
  }

  /** Returns the AES-256 key for {@code context}. */
  SecretKeySpec deriveKey(byte[] context) throws GeneralSecurityException {
    Mac mac = Mac.getInstance(ALGORITHM);
    mac.init(secret);
    return new SecretKeySpec(mac.doFinal(context), "AES");
  }
}
