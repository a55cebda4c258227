package io.epochlog.connector.format;

import java.io.IOException;
import java.util.List;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Moves past an Avro value of any type. It does not recurse, because the frames of a value at the
 * nesting limit can exceed a thread's stack.
 */
abstract class AvroWalker {
  /** A record, an array or a map that has begun. */
  private static final class Container {
    private final Schema type;
    private final @Nullable Container parent;
    private final int depth;
    private int fieldIndex;
    private long remainingItemCount;

    Container(Schema type, @Nullable Container parent) {
      this.type = type;
      this.parent = parent;
      depth = parent == null ? 1 : parent.depth + 1;
    }
  }

  /** Moves past a value of {@code type}, or returns false if its members must be visited. */
  abstract boolean readScalar(AvroInput input, Schema type) throws IOException;

  abstract void readMapKey(AvroInput input) throws IOException;

  void startContainer(Schema type) {}

  void startField(String name) {}

  void endContainer(Schema type) {}

  final void walkValue(AvroInput input, Schema type) throws IOException {
    Container open = null;
    Schema next = type;
    while (next != null) {
      input.countValue(open == null ? 0 : open.depth);
      if (next.isUnion()) {
        next = input.readBranch(next);
        continue;
      }
      if (!readScalar(input, next)) {
        startContainer(next);
        open = new Container(next, open);
      }
      next = null;
      while (next == null && open != null) {
        next = startMember(input, open);
        if (next == null) {
          endContainer(open.type);
          open = open.parent;
        }
      }
    }
  }

  /** Returns the type of the next member of {@code open}, or null at its end. */
  private @Nullable Schema startMember(AvroInput input, Container open) throws IOException {
    if (open.type.getType() == Schema.Type.RECORD) {
      List<Schema.Field> fields = open.type.getFields();
      if (open.fieldIndex == fields.size()) {
        return null;
      }
      Schema.Field field = fields.get(open.fieldIndex++);
      startField(field.name());
      return field.schema();
    }
    if (open.remainingItemCount == 0) {
      open.remainingItemCount = input.readBlockHeader();
    }
    if (open.remainingItemCount-- == 0) {
      return null;
    }
    if (open.type.getType() == Schema.Type.ARRAY) {
      return open.type.getElementType();
    }
    readMapKey(input);
    return open.type.getValueType();
  }
}
