package io.epochlog.connector.text;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields of one kind of object by the bytes of their names. It predicts that a field
 * follows the same one as in the previous object, and otherwise hashes the name. Not thread-safe.
 */
final class JsonFieldTable {
  /** These bound the memory for ignored fields, whose names may all differ. */
  private static final int MAX_EXTRA_FIELD_COUNT = 500;

  private static final int MAX_CACHED_NAME_BYTES = 128;
  private static final int MAX_NAME_BYTES = 150_000;
  private static final int PREFIX_BYTES = 3 * Long.BYTES;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final FieldTarget.Container container;
  private final IdentityHashMap<FieldTarget, Integer> targetIndexes = new IdentityHashMap<>();

  /** By target, the number of the latest object that had it. */
  private final long[] objectNumbers;

  private long objectNumber;

  /** Element 0 matches no name, and precedes the first field of each object. */
  private Field[] fields = new Field[4];

  private int fieldCount = 1;

  /** Indexes into {@link #fields}, with linear probing; 0 is a free slot. */
  private int[] slots = new int[4 * fields.length];

  /** One spelling of a field's name. */
  static final class Field {
    /** Null if the field is an error. */
    final @Nullable FieldTarget target;

    /** The index of the column if the target is a leaf, or -1. */
    final int column;

    /** The name as the input spells it, with its quotes. */
    private final byte[] token;

    final int length;
    private final long word0;
    private final long word1;
    private final long word2;
    private final long mask0;
    private final long mask1;
    private final long mask2;
    private final int targetIndex;

    /** The field that followed this one in the latest object. */
    private Field successor = this;

    private Field(byte[] token, @Nullable FieldTarget target, int targetIndex) {
      this.token = token;
      this.target = target;
      this.targetIndex = targetIndex;
      column = target instanceof FieldTarget.Leaf leaf ? leaf.column() : -1;
      length = token.length == 0 ? Integer.MAX_VALUE : token.length;
      word0 = Words.loadWord(token, 0);
      word1 = Words.loadWord(token, 8);
      word2 = Words.loadWord(token, 16);
      mask0 = Words.createMask(length);
      mask1 = Words.createMask(length - 8);
      mask2 = Words.createMask(length - 16);
    }

    String getName() {
      return decodeName(token);
    }

    private long comparePrefix(byte[] data, int start) {
      return ((Words.getWord(data, start) & mask0) ^ word0)
          | ((Words.getWord(data, start + 8) & mask1) ^ word1)
          | ((Words.getWord(data, start + 16) & mask2) ^ word2);
    }

    private boolean matchesBytes(byte[] data, int start, int end) {
      long difference =
          ((Words.loadWord(data, start) & mask0) ^ word0)
              | ((Words.loadWord(data, start + 8) & mask1) ^ word1)
              | ((Words.loadWord(data, start + 16) & mask2) ^ word2);
      return difference == 0
          && length <= end - start
          && (length <= PREFIX_BYTES
              || Arrays.equals(data, start, start + length, token, 0, length));
    }
  }

  JsonFieldTable(FieldTarget.Container container) {
    this.container = container;
    for (FieldTarget target : container.getFields().values()) {
      if (!(target instanceof FieldTarget.Ignored)) {
        targetIndexes.putIfAbsent(target, targetIndexes.size());
      }
    }
    objectNumbers = new long[targetIndexes.size()];
    fields[0] = new Field(new byte[0], null, -1);
  }

  /** Returns the predecessor of a new object's first field. */
  Field beginObject() {
    objectNumber++;
    return fields[0];
  }

  /**
   * Returns the field whose name is at {@code start}, or null if that needs {@link #readName}. The
   * array must have {@link #PREFIX_BYTES} from there.
   */
  @Nullable Field findKnownField(byte[] data, int start, int end, Field previous) {
    Field predicted = previous.successor;
    return predicted.comparePrefix(data, start) == 0
            && predicted.length <= Math.min(PREFIX_BYTES, end - start)
        ? predicted
        : lookUpPlainName(data, start, end, previous);
  }

  private @Nullable Field lookUpPlainName(byte[] data, int start, int end, Field previous) {
    if (previous.successor.length > PREFIX_BYTES
        && previous.successor.matchesBytes(data, start, end)) {
      return previous.successor;
    }
    int nameEnd = JsonFastPath.findStringEnd(data, start, end);
    int index = nameEnd == JsonFastPath.NO_MATCH ? 0 : slots[findSlot(data, start, nameEnd)];
    if (index == 0) {
      return null;
    }
    previous.successor = fields[index];
    return previous.successor;
  }

  /** Moves {@code reader} past the next name and its colon. */
  Field readName(JsonReader reader, Field previous) {
    reader.peekToken();
    Field field = previous.successor;
    if (field.matchesBytes(reader.getData(), reader.getPosition(), reader.getEnd())) {
      reader.setPosition(reader.getPosition() + field.length);
    } else {
      field = lookUpName(reader, previous);
    }
    reader.readSymbol(':');
    return field;
  }

  /** Records that the object has {@code field}, and returns false if it had its target before. */
  boolean markPresent(Field field) {
    if (field.targetIndex < 0) {
      return true;
    }
    boolean isNew = objectNumbers[field.targetIndex] != objectNumber;
    objectNumbers[field.targetIndex] = objectNumber;
    return isNew;
  }

  private Field lookUpName(JsonReader reader, Field previous) {
    if (reader.peekToken() != '"') {
      throw reader.createSyntaxError();
    }
    byte[] data = reader.getData();
    int start = reader.getPosition();
    reader.readString();
    int end = reader.getPosition();
    int slot = findSlot(data, start, end);
    if (slots[slot] == 0) {
      return createField(data, start, end);
    }
    previous.successor = fields[slots[slot]];
    return previous.successor;
  }

  /** Returns the slot of a name, or the free slot at which it belongs. */
  private int findSlot(byte[] data, int start, int end) {
    long mask = Words.createMask(end - start);
    int lastStart = Math.max(start, end - Long.BYTES);
    long hash =
        (Words.loadWord(data, start) & mask)
            + Long.rotateLeft(Words.loadWord(data, (start + lastStart) >>> 1) & mask, 43)
            + Long.rotateLeft(Words.loadWord(data, lastStart) & mask, 29);
    int slot = (int) ((hash * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(slots.length - 1L));
    while (slots[slot] != 0 && !fields[slots[slot]].matchesBytes(data, start, end)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private Field createField(byte[] data, int start, int end) {
    if (end - start > MAX_NAME_BYTES) {
      throw new InputException("a field's name exceeds the limit of " + MAX_NAME_BYTES + " bytes");
    }
    byte[] token = Arrays.copyOfRange(data, start, end);
    FieldTarget target = container.findField(decodeName(token));
    Field field = new Field(token, target, targetIndexes.getOrDefault(target, -1));
    if (token.length <= MAX_CACHED_NAME_BYTES
        && fieldCount <= container.getFields().size() + MAX_EXTRA_FIELD_COUNT) {
      if (fieldCount == fields.length) {
        fields = Arrays.copyOf(fields, 2 * fieldCount);
        slots = new int[4 * fields.length];
        IntStream.range(1, fieldCount).forEach(this::assignSlot);
      }
      fields[fieldCount] = field;
      assignSlot(fieldCount++);
    }
    return field;
  }

  private void assignSlot(int fieldIndex) {
    byte[] token = fields[fieldIndex].token;
    slots[findSlot(token, 0, token.length)] = fieldIndex;
  }

  private static String decodeName(byte[] token) {
    return new String(JsonText.unquoteString(token, 0, token.length), StandardCharsets.UTF_8);
  }
}
