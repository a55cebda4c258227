package io.epochlog.connector.kafka.format;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.epochlog.connector.text.InputException;
import java.io.IOException;
import java.util.List;

/** Parses the message indexes and the message that follow a schema registry's header. */
final class ProtobufMessages {
  /** Each parsed value is an object, so this bounds the heap that one record takes. */
  private static final int MAX_VALUE_COUNT = 250_000;

  /** The default limit of protobuf-java. */
  private static final int MAX_NESTING_DEPTH = 100;

  private ProtobufMessages() {}

  /** Returns the message in {@code data[start, end)}, or throws {@link InputException}. */
  static Message parseMessage(FileDescriptor file, byte[] data, int start, int end) {
    try {
      CodedInputStream input = CodedInputStream.newInstance(data, start, end - start);
      input.setRecursionLimit(MAX_NESTING_DEPTH);
      Descriptor type = readMessageType(file, input);
      int messageStart = start + input.getTotalBytesRead();
      if (end - messageStart > MAX_VALUE_COUNT
          && countValues(
                  CodedInputStream.newInstance(data, messageStart, end - messageStart), type, 0)
              > MAX_VALUE_COUNT) {
        throw new InputException(
            "the Protobuf message exceeds the limit of " + MAX_VALUE_COUNT + " values");
      }
      Message message = DynamicMessage.parseFrom(type, input);
      input.checkLastTagWas(0);
      return message;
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

  /**
   * The indexes are a count and a path through the declarations. A count of 0 means the path [0].
   */
  private static Descriptor readMessageType(FileDescriptor file, CodedInputStream input)
      throws IOException {
    int count = input.readSInt32();
    Descriptor type = selectType(file.getMessageTypes(), count > 0 ? input.readSInt32() : count);
    for (int level = 1; level < count; level++) {
      type = selectType(type.getNestedTypes(), input.readSInt32());
    }
    return type;
  }

  private static Descriptor selectType(List<Descriptor> types, int index) {
    if (index < 0 || index >= types.size() || types.get(index).getOptions().getMapEntry()) {
      throw new InputException(
          "invalid Protobuf: the message indexes name no message of the schema");
    }
    return types.get(index);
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
