package io.epochlog.core.block;

import io.epochlog.core.frame.CorruptDataException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and decrypts the sections of blocks with AES-GCM. Not thread-safe.
 *
 * <p>A block's id is a random salt of this instance and a counter, so it depends on no state that a
 * rollback or a restore could repeat. All but its last two bytes select the key. Its counter and
 * the section's index are the nonce. The layout, which has the id, is authenticated with each
 * section.
 */
final class SectionCipher {
  static final int BLOCK_ID_BYTES = 24;
  static final int TAG_BYTES = 16;

  private static final int SALT_BYTES = 16;
  private static final int KEY_CONTEXT_BYTES = 22;
  private static final int NONCE_BYTES = 12;

  private final Cipher cipher;
  private final byte[] salt = new byte[SALT_BYTES];
  private final ByteWriter scratch = new ByteWriter();
  private long blockCount;

  // The last derived key, and what it was derived from.
  private @Nullable SecretKeySpec derivedKey;
  private @Nullable BlockKey parentKey;
  private byte[] keyContext = new byte[0];

  SectionCipher() {
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JVM has no AES-GCM cipher", e);
    }
    new SecureRandom().nextBytes(salt);
  }

  byte[] createBlockId() {
    return ByteBuffer.allocate(BLOCK_ID_BYTES).put(salt).putLong(blockCount++).array();
  }

  /** Writes the payload of a block whose sections are concatenated in {@code plaintext}. */
  void writePayload(BlockKey key, BlockLayout layout, byte[] plaintext, ByteBuffer payload) {
    byte[] ciphertext = scratch.reserveBytes(payload.remaining());
    try {
      int offset = 0;
      for (int section = 0; section < layout.getSectionCount(); section++) {
        beginSection(Cipher.ENCRYPT_MODE, key, layout, section);
        int length = layout.getSectionBytes(section) - TAG_BYTES;
        offset +=
            cipher.doFinal(plaintext, offset - section * TAG_BYTES, length, ciphertext, offset);
      }
      layout.writePayload(ciphertext, payload);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt a block", e);
    } finally {
      scratch.clear();
    }
  }

  /**
   * Loads {@code output} with the plaintext of the section at {@code offset} of {@code payload}.
   */
  void readSection(
      BlockKey key,
      BlockLayout layout,
      int section,
      ByteBuffer payload,
      int offset,
      ByteReader output) {
    int length = layout.getSectionBytes(section);
    byte[] ciphertext = scratch.reserveBytes(length);
    payload.get(offset, ciphertext, 0, length);
    try {
      beginSection(Cipher.DECRYPT_MODE, key, layout, section);
      cipher.doFinal(ciphertext, 0, length, output.resetInput(length - TAG_BYTES), 0);
    } catch (AEADBadTagException e) {
      throw new CorruptDataException(
          "section " + section + " fails authentication; it was modified");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot decrypt a block", e);
    } finally {
      scratch.clear();
    }
  }

  private void beginSection(int mode, BlockKey key, BlockLayout layout, int section)
      throws GeneralSecurityException {
    byte[] blockId = layout.getBlockId();
    byte[] context = Arrays.copyOf(blockId, KEY_CONTEXT_BYTES);
    if (!key.equals(parentKey) || !Arrays.equals(context, keyContext)) {
      derivedKey = key.deriveKey(context);
      parentKey = key;
      keyContext = context;
    }
    byte[] nonce =
        ByteBuffer.allocate(NONCE_BYTES)
            .put(blockId, SALT_BYTES, Long.BYTES)
            .putInt(section)
            .array();
    cipher.init(mode, derivedKey, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
    cipher.updateAAD(layout.getEncoded());
  }
}
