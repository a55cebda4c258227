package io.epochlog.connector.valkey;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A key's entry in the {@link KeyList}.
 *
 * @param fieldsByTag for each grouped sink that has written the key, one of that sink's fields in
 *     the hash, or {@link #NO_FIELD}
 */
record ListEntry(ImmutableSortedMap<String, String> fieldsByTag) {
  static final String NO_FIELD = "";

  /** The entry of a key that is not listed. */
  static final ListEntry NONE = new ListEntry(ImmutableSortedMap.of());

  static ListEntry create(Map<String, String> fieldsByTag) {
    return new ListEntry(ImmutableSortedMap.copyOf(fieldsByTag));
  }

  static ListEntry unpackFields(byte[] packed) {
    List<?> items = (List<?>) requireNonNull(MessagePack.unpackValues(packed).getFirst());
    Map<String, String> fieldsByTag = new HashMap<>();
    for (int index = 0; index < items.size(); index += 2) {
      fieldsByTag.put(
          requireNonNull(MessagePack.decodeString(items.get(index))),
          Objects.requireNonNullElse(MessagePack.decodeString(items.get(index + 1)), NO_FIELD));
    }
    return create(fieldsByTag);
  }

  byte[] packFields() {
    return MessagePack.packValues(
        Maps.<String, String, Object>transformValues(
            fieldsByTag, field -> field.equals(NO_FIELD) ? false : field));
  }

  boolean isListed() {
    return !fieldsByTag.isEmpty();
  }
}
