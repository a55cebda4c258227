package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WrappersProto;
import com.google.protobuf.util.JsonFormat;
import com.google.protobuf.util.Timestamps;
import io.epochlog.connector.text.FieldMapping;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.TimeOptions.TimestampUnit;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/** Decodes the messages of one .proto file. protobuf-java parses them; this maps their fields. */
final class ProtobufDecoder implements PayloadDecoder {
  private static final JsonFormat.Printer PRINTER =
      JsonFormat.printer()
          .preservingProtoFieldNames()
          .omittingInsignificantWhitespace()
          .alwaysPrintFieldsWithNoPresence();
  private static final ObjectWriter SCALAR_WRITER =
      JsonMapper.shared().writer().without(StreamWriteFeature.AUTO_CLOSE_TARGET);
  private static final LogicalType MICROS =
      LogicalType.createTemporal(LogicalType.Category.TIMESTAMP, TimestampUnit.MICROSECONDS);

  private final FileDescriptor file;
  private final int schemaId;
  private final FieldTarget root;
  private final ColumnWriter writer;
  private final FieldMapping mapping;
  private final List<String> messageChoices;
  private final Map<Match, List<@Nullable FieldTarget>> fieldTargets = new HashMap<>();

  private record Match(Descriptor type, FieldTarget.Container container) {
    List<@Nullable FieldTarget> matchFields() {
      return container.matchFields(
          type.getFields().stream().map(field -> List.of(field.getName())).toList());
    }
  }

  ProtobufDecoder(
      FileDescriptor file,
      int schemaId,
      FieldTarget root,
      ColumnWriter writer,
      RecordFormat format) {
    this.file = file;
    this.schemaId = schemaId;
    this.root = root;
    this.writer = writer;
    mapping = format.getMapping();
    messageChoices = format.getProtobufMessages();
  }

  @Override
  public void decodePayload(RowBuilder row, byte[] data, int start, int end) {
    Message message =
        ProtobufMessages.parseMessage(file, schemaId, messageChoices, data, start, end);
    if (!mapping.ignoresUnknownFields()) {
      ProtobufMessages.rejectUndeclaredFields(message);
    }
    readValue(row, root, message);
  }

  /** Reads a result of {@link #getValue}. */
  private void readValue(RowBuilder row, FieldTarget target, Object value) {
    switch (target) {
      case FieldTarget.Ignored _, FieldTarget.Presence _ -> {}
      case FieldTarget.Multiple(List<FieldTarget> parts) ->
          parts.forEach(part -> readValue(row, part, value));
      case FieldTarget.Container container -> readMembers(row, container, value);
      case FieldTarget.Leaf(int column) -> {
        try {
          setColumn(row, column, value);
        } catch (InputException e) {
          throw writer.addField(e, column);
        }
      }
    }
  }

  private void readMembers(RowBuilder row, FieldTarget.Container container, Object value) {
    int index = 0;
    switch (value) {
      case Message message -> readFields(row, container, message);
      case List<?> elements -> {
        for (Object element : elements) {
          readValue(row, container.getElement(index++), element);
        }
      }
      case Map<?, ?> entries -> {
        Set<FieldTarget> seenTargets = new HashSet<>();
        for (Map.Entry<?, ?> entry : entries.entrySet()) {
          readValue(
              row,
              container.getMapEntry(entry.getKey().toString(), index++, seenTargets),
              entry.getValue());
        }
      }
      default -> throw container.createTypeError("a scalar");
    }
  }

  private void readFields(RowBuilder row, FieldTarget.Container container, Message message) {
    Descriptor type = message.getDescriptorForType();
    List<@Nullable FieldTarget> targets =
        fieldTargets.computeIfAbsent(new Match(type, container), Match::matchFields);
    for (FieldDescriptor field : type.getFields()) {
      FieldTarget target = targets.get(field.getIndex());
      if (target == null) {
        if (field.isRepeated()
            ? message.getRepeatedFieldCount(field) > 0
            : message.hasField(field)) {
          throw container.createUnknownFieldError(
              field.getName(), field.getIndex(), /* isDeclared= */ true);
        }
      } else if (!(target instanceof FieldTarget.Ignored)
          && (!field.hasPresence() || field.hasDefaultValue() || message.hasField(field))) {
        readValue(row, target, getValue(message, field));
      }
    }
  }

  /** Returns the value of a field, with a map as a Map and unsigned integers in wider types. */
  private static Object getValue(Message message, FieldDescriptor field) {
    Object value = message.getField(field);
    if (!field.isRepeated()) {
      return widenUnsigned(field, value);
    }
    if (!field.isMapField()) {
      return Lists.transform((List<?>) value, element -> widenUnsigned(field, element));
    }
    Map<Object, Object> entries = new LinkedHashMap<>();
    for (Object entry : (List<?>) value) {
      entries.put(
          getPart((Message) entry, "key", Object.class),
          getPart((Message) entry, "value", Object.class));
    }
    return entries;
  }

  private static Object widenUnsigned(FieldDescriptor field, Object value) {
    return switch (field.getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedLong((Integer) value);
      case UINT64, FIXED64 ->
          (Long) value < 0 ? new BigDecimal(Long.toUnsignedString((Long) value)) : value;
      default -> value;
    };
  }

  private static <T> T getPart(Message message, String name, Class<T> expectedClass) {
    FieldDescriptor field = message.getDescriptorForType().findFieldByName(name);
    Object value = field == null ? message : getValue(message, field);
    if (!expectedClass.isInstance(value)) {
      throw createMessageError(message);
    }
    return expectedClass.cast(value);
  }

  private void setColumn(RowBuilder row, int column, Object value) {
    if (writer.getKind(column) == Kind.JSON) {
      row.setBytes(column, convertToJson(value));
      return;
    }
    switch (value) {
      case Long number -> writer.setInteger(row, column, number, LogicalType.NONE);
      case Integer number -> writer.setInteger(row, column, number, LogicalType.NONE);
      case Float number -> writer.setFloating(row, column, number);
      case Double number -> writer.setFloating(row, column, number);
      case BigDecimal number -> writer.setDecimal(row, column, number);
      case Boolean flag -> writer.setBoolean(row, column, flag);
      case String text -> {
        byte[] utf8 = text.getBytes(UTF_8);
        writer.setText(row, column, utf8, 0, utf8.length);
      }
      case ByteString bytes ->
          writer.setBinary(row, column, bytes.toByteArray(), 0, bytes.size(), LogicalType.NONE);
      case EnumValueDescriptor constant -> setEnum(row, column, constant);
      case Message message -> setMessage(row, column, message);
      default -> throw ColumnWriter.createTypeError("a repeated field");
    }
  }

  private void setEnum(RowBuilder row, int column, EnumValueDescriptor constant) {
    if (ColumnWriter.isInteger(writer.getKind(column))) {
      row.setLong(column, constant.getNumber());
    } else if (constant.getIndex() < 0) {
      throw new InputException("the enum's number has no name in the registered schema");
    } else {
      setColumn(row, column, constant.getName());
    }
  }

  private void setMessage(RowBuilder row, int column, Message message) {
    Descriptor type = message.getDescriptorForType();
    switch (type.getFullName()) {
      case "google.protobuf.Timestamp" ->
          writer.setInteger(row, column, convertTimestamp(message), MICROS);
      case "google.type.Date" ->
          writer.setInteger(row, column, convertDate(message), LogicalType.DATE);
      case "confluent.type.Decimal" -> {
        byte[] unscaled = getPart(message, "value", ByteString.class).toByteArray();
        writer.setDecimal(
            row,
            column,
            ColumnWriter.decodeDecimal(
                unscaled, 0, unscaled.length, getPart(message, "scale", Integer.class)));
      }
      case "google.type.Decimal" -> setColumn(row, column, getPart(message, "value", String.class));
      default -> {
        if (!type.getFile().equals(WrappersProto.getDescriptor())) {
          throw createMessageError(message);
        }
        setColumn(row, column, getPart(message, "value", Object.class));
      }
    }
  }

  private long convertTimestamp(Message message) {
    long seconds = getPart(message, "seconds", Long.class);
    int nanos = getPart(message, "nanos", Integer.class);
    if (!Timestamps.isValid(seconds, nanos)) {
      throw InputException.createMismatch("a valid Timestamp from the year 1 to 9999");
    }
    return TimeUnit.SECONDS.toMicros(seconds)
        + mapping.times().convertToMicros(nanos, TimestampUnit.NANOSECONDS);
  }

  private static long convertDate(Message message) {
    try {
      return LocalDate.of(
              getPart(message, "year", Integer.class),
              getPart(message, "month", Integer.class),
              getPart(message, "day", Integer.class))
          .toEpochDay();
    } catch (DateTimeException e) {
      throw InputException.createMismatch("a complete and valid date");
    }
  }

  private static InputException createMessageError(Message message) {
    return ColumnWriter.createTypeError(
        "the message " + message.getDescriptorForType().getFullName());
  }

  private static byte[] convertToJson(Object value) {
    JsonBuffer text = new JsonBuffer();
    try (Writer output = new OutputStreamWriter(text, UTF_8)) {
      writeJson(output, value);
    } catch (IOException | IllegalArgumentException e) {
      // The printer's message may quote the value.
      throw new InputException(
          "the message has no JSON form, because it holds an Any or an invalid well-known type");
    }
    return text.toByteArray();
  }

  /** The library prints only whole messages. */
  private static void writeJson(Writer output, Object value) throws IOException {
    String separator = "";
    switch (value) {
      case Message message -> PRINTER.appendTo(message, output);
      case EnumValueDescriptor constant ->
          writeJson(output, constant.getIndex() < 0 ? constant.getNumber() : constant.getName());
      case ByteString bytes -> writeJson(output, bytes.toByteArray());
      case List<?> elements -> {
        output.write('[');
        for (Object element : elements) {
          writeJson(output.append(separator), element);
          separator = ",";
        }
        output.write(']');
      }
      case Map<?, ?> entries -> {
        output.write('{');
        for (Map.Entry<?, ?> entry : entries.entrySet()) {
          writeJson(output.append(separator), entry.getKey().toString());
          writeJson(output.append(':'), entry.getValue());
          separator = ",";
        }
        output.write('}');
      }
      default -> SCALAR_WRITER.writeValue(output, value);
    }
  }
}
