package io.epochlog.connector.valkey;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the server stores for one key, as a commit reads and changes it. */
final class Group {
  final byte[] key;

  /** The value of each column of {@link RowLayout}, or null. An upsert reads no stored value. */
  final byte[] @Nullable [] values;

  /** The count at each of {@link SharedState#otherCounts}, or null. */
  byte[] @Nullable [] otherCounts = {};

  /** The state of the {@link ChangeFilter}, or null. */
  byte @Nullable [] filterState;

  /** The key's entry in the {@link KeyList}, or null if it was not read. */
  @Nullable ListEntry storedEntry;

  /** What remains of {@link #storedEntry} after the rules of {@link DeletionGuard}, or null. */
  @Nullable ListEntry revisedEntry;

  /** The fields of all writers, or null if they were not read. */
  @Nullable Set<String> storedFieldNames;

  /** Whether an earlier part of the commit has changed the key, which the server does not show. */
  boolean isStaged;

  /** The key's digest in a {@link DigestMap}, or null if it was not looked up. */
  byte @Nullable [] digest;

  /** Whether the {@link ListedKeyCache} has the key. */
  boolean isKnownListed;

  boolean isChanged;

  /** Whether the commit deletes the hash, or one of its fields. */
  boolean hasDelete;

  Group(byte[] key, int columnCount) {
    this.key = key;
    values = new byte[columnCount][];
  }

  Set<String> requireFieldNames() {
    return requireNonNull(storedFieldNames);
  }

  /** Returns the state from which a later part of the commit continues. */
  byte[] packState() {
    return MessagePack.packValues(
        Arrays.asList(values),
        Arrays.asList(otherCounts),
        filterState,
        storedEntry == null ? null : storedEntry.packFields());
  }

  void restoreState(byte[] packed) {
    List<@Nullable Object> state = MessagePack.unpackValues(packed);
    ((List<?>) requireNonNull(state.getFirst())).toArray(values);
    otherCounts = ((List<?>) requireNonNull(state.get(1))).toArray(new byte[0][]);
    filterState = (byte[]) state.get(2);
    storedEntry = state.get(3) instanceof byte[] entry ? ListEntry.unpackFields(entry) : null;
    isStaged = true;
  }
}
