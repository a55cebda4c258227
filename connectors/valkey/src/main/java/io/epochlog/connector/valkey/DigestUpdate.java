package io.epochlog.connector.valkey;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The changes that one part of a commit makes to a {@link DigestMap}, by the new entry. */
final class DigestUpdate {
  static final int DIGEST_BYTES = 10;

  /** Takes the digest at {@code offset}. The entry {@link ListEntry#NONE} removes it. */
  interface ChangeConsumer {
    void acceptChange(byte[] digests, int offset, ListEntry entry);
  }

  private final Map<ListEntry, ByteArrayOutputStream> digestsByEntry = new LinkedHashMap<>();
  private boolean hasReplacement;

  /** Passes the changes of a result of {@link #packChanges}, and returns their number. */
  static int unpackChanges(byte[] packed, ChangeConsumer consumer) {
    List<@Nullable Object> items = MessagePack.unpackValues(packed);
    int changeCount = 0;
    for (int index = 0; index < items.size(); index += 2) {
      ListEntry entry = ListEntry.unpackFields((byte[]) requireNonNull(items.get(index)));
      byte[] digests = (byte[]) requireNonNull(items.get(index + 1));
      for (int offset = 0; offset < digests.length; offset += DIGEST_BYTES) {
        consumer.acceptChange(digests, offset, entry);
        changeCount++;
      }
    }
    return changeCount;
  }

  /** A part changes each digest at most once. */
  void addChange(byte[] digest, ListEntry entry, boolean wasListed) {
    digestsByEntry.computeIfAbsent(entry, _ -> new ByteArrayOutputStream()).writeBytes(digest);
    hasReplacement |= wasListed;
  }

  /** Returns whether a {@link ListedKeyCache} may have an entry that this update changes. */
  boolean hasReplacement() {
    return hasReplacement;
  }

  /** Returns no byte if there is no change. */
  byte[] packChanges() {
    List<byte[]> items = new ArrayList<>();
    digestsByEntry.forEach(
        (entry, digests) -> Collections.addAll(items, entry.packFields(), digests.toByteArray()));
    return MessagePack.packValues(items.toArray());
  }
}
