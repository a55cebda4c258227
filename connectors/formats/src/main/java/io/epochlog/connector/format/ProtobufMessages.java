package io.epochlog.connector.format;

import com.google.common.base.Joiner;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.epochlog.connector.text.InputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Parses the message indexes and the message that follow a schema registry's header. */
final class ProtobufMessages {
  /** Has entries such as {@code 0.1=Events.Payment}, for indexes that may name several types. */
  static final String OPTION = "protobuf_messages";

  /** Each parsed value is an object, so this bounds the heap that one record takes. */
  private static final int MAX_VALUE_COUNT = 250_000;

  /** The default limit of protobuf-java. */
  private static final int MAX_NESTING_DEPTH = 100;

  private ProtobufMessages() {}

  /**
   * Returns the message in {@code data[start, end)}, or throws {@link InputException}.
   *
   * @param schemaId limits a choice, because another version may number its messages differently
   * @param choices the value of {@link #OPTION}
   */
  static Message parseMessage(
      FileDescriptor file, int schemaId, List<String> choices, byte[] data, int start, int end) {
    try {
      CodedInputStream input = CodedInputStream.newInstance(data, start, end - start);
      List<Integer> indexes = readIndexes(input);
      int messageStart = start + input.getTotalBytesRead();
      return parseFields(
          selectType(
              file, schemaId, indexes, choices, type -> canParse(type, data, messageStart, end)),
          data,
          messageStart,
          end);
    } catch (IOException e) {
      throw new InputException(
          "invalid Protobuf: the message is malformed, truncated, lacks a required field or exceeds the limit of %d nesting levels"
              .formatted(MAX_NESTING_DEPTH));
    }
  }

  /** Throws if the message or one within it has data that its own schema does not describe. */
  static void rejectUndeclaredFields(Message message) {
    if (!message.getUnknownFields().isEmpty()) {
      throw new InputException(
          "the message %s has a field that its registered schema lacks; to discard it, set unknown_fields: ignore"
              .formatted(message.getDescriptorForType().getFullName()));
    }
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        if (field.isRepeated()) {
          ((List<?>) message.getField(field))
              .forEach(element -> rejectUndeclaredFields((Message) element));
        } else if (message.hasField(field)) {
          rejectUndeclaredFields((Message) message.getField(field));
        }
      }
    }
  }

  private static Message parseFields(Descriptor type, byte[] data, int start, int end)
      throws IOException {
    if (end - start > MAX_VALUE_COUNT
        && countValues(CodedInputStream.newInstance(data, start, end - start), type, 0)
            > MAX_VALUE_COUNT) {
      throw new InputException(
          "the Protobuf message exceeds the limit of " + MAX_VALUE_COUNT + " values");
    }
    CodedInputStream input = CodedInputStream.newInstance(data, start, end - start);
    input.setRecursionLimit(MAX_NESTING_DEPTH);
    Message message = DynamicMessage.parseFrom(type, input);
    input.checkLastTagWas(0);
    return message;
  }

  private static boolean canParse(Descriptor type, byte[] data, int start, int end) {
    try {
      rejectUndeclaredFields(parseFields(type, data, start, end));
      return true;
    } catch (IOException | InputException _) {
      return false;
    }
  }

  /**
   * The indexes are a count and a path through the declarations. A count of 0 means the path [0].
   */
  private static List<Integer> readIndexes(CodedInputStream input) throws IOException {
    int count = input.readSInt32();
    if (count > MAX_NESTING_DEPTH) {
      throw createIndexError();
    }
    List<Integer> indexes = new ArrayList<>(List.of(count > 0 ? input.readSInt32() : count));
    while (indexes.size() < count) {
      indexes.add(input.readSInt32());
    }
    return indexes;
  }

  /**
   * Some serializers count the entry types of maps, and others do not. A registry's text does not
   * keep the order of map fields and nested messages, so only the data or the user can decide.
   */
  private static Descriptor selectType(
      FileDescriptor file,
      int schemaId,
      List<Integer> indexes,
      List<String> choices,
      Predicate<Descriptor> fitsData) {
    List<Descriptor> declared = findTypes(file, indexes, /* countsMaps= */ false);
    List<Descriptor> candidates = findTypes(file, indexes, /* countsMaps= */ true);
    if (!candidates.equals(declared)) {
      String prefix = schemaId + ":" + Joiner.on('.').join(indexes) + "=";
      for (Descriptor type : candidates) {
        if (choices.contains(prefix + type.getFullName())) {
          return type;
        }
      }
      if (candidates.stream().anyMatch(type -> !declared.contains(type) && fitsData.test(type))) {
        throw new InputException(
            "the message indexes are ambiguous, because some serializers count the entry types of maps; add the producer's message to the list %s, as one of %s"
                .formatted(
                    OPTION, candidates.stream().map(type -> prefix + type.getFullName()).toList()));
      }
    }
    if (declared.isEmpty()) {
      throw createIndexError();
    }
    return declared.getFirst();
  }

  /** Returns the types that {@code indexes} may name, if entry types may precede any message. */
  private static List<Descriptor> findTypes(
      FileDescriptor file, List<Integer> indexes, boolean countsMaps) {
    List<Descriptor> types = new ArrayList<>();
    addTypes(file.getMessageTypes(), indexes.getFirst(), 0, types);
    for (int index : indexes.subList(1, indexes.size())) {
      List<Descriptor> parents = types;
      types = new ArrayList<>();
      for (Descriptor parent : parents) {
        List<Descriptor> nested = parent.getNestedTypes();
        long mapCount =
            countsMaps ? nested.stream().filter(ProtoFiles::isImplicitEntry).count() : 0;
        addTypes(nested, index, mapCount, types);
      }
    }
    return types;
  }

  private static void addTypes(
      List<Descriptor> types, int lastIndex, long mapCount, List<Descriptor> output) {
    for (int index = Math.min(lastIndex, types.size() - 1);
        index >= Math.max(0, lastIndex - mapCount);
        index--) {
      if (!types.get(index).getOptions().getMapEntry()) {
        output.add(types.get(index));
      }
    }
  }

  private static InputException createIndexError() {
    return new InputException(
        "invalid Protobuf: the message indexes name no message of the schema");
  }

  private static long countValues(CodedInputStream input, Descriptor type, int depth)
      throws IOException {
    if (depth > MAX_NESTING_DEPTH) {
      throw new IOException("depth exceeds " + MAX_NESTING_DEPTH);
    }
    long count = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      count++;
      int wireType = WireFormat.getTagWireType(tag);
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED
          && field != null
          && (field.isPackable() || field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        count +=
            field.isPackable()
                ? countPackedValues(input, field)
                : countValues(input, field.getMessageType(), depth + 1);
        input.popLimit(outerLimit);
      } else if (wireType != WireFormat.WIRETYPE_START_GROUP
          && wireType != WireFormat.WIRETYPE_END_GROUP) {
        input.skipField(tag);
      }
    }
    return count;
  }

  private static long countPackedValues(CodedInputStream input, FieldDescriptor field)
      throws IOException {
    long count = 0;
    for (; !input.isAtEnd(); count++) {
      input.skipField(field.getLiteType().getWireType());
    }
    return count;
  }
}
