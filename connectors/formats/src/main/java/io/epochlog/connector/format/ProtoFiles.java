package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.protobuf.AnyProto;
import com.google.protobuf.ApiProto;
import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.EmptyProto;
import com.google.protobuf.FieldMaskProto;
import com.google.protobuf.SourceContextProto;
import com.google.protobuf.StructProto;
import com.google.protobuf.TextFormat;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.TypeProto;
import com.google.protobuf.WrappersProto;
import com.google.type.CalendarPeriodProto;
import com.google.type.ColorProto;
import com.google.type.DateProto;
import com.google.type.DateTimeProto;
import com.google.type.DayOfWeekProto;
import com.google.type.DecimalProto;
import com.google.type.ExprProto;
import com.google.type.FractionProto;
import com.google.type.IntervalProto;
import com.google.type.LatLngProto;
import com.google.type.LocalizedTextProto;
import com.google.type.MoneyProto;
import com.google.type.MonthProto;
import com.google.type.PhoneNumberProto;
import com.google.type.PostalAddressProto;
import com.google.type.QuaternionProto;
import com.google.type.TimeOfDayProto;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field.Label;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Compiles the text of .proto files, as a registry serves it, to descriptors. Wire parses the text,
 * and protobuf-java resolves the names. Options, services and extensions are left out.
 */
final class ProtoFiles {
  private static final List<FileDescriptor> STANDARD_FILES =
      List.of(
          AnyProto.getDescriptor(),
          DurationProto.getDescriptor(),
          EmptyProto.getDescriptor(),
          FieldMaskProto.getDescriptor(),
          StructProto.getDescriptor(),
          TimestampProto.getDescriptor(),
          WrappersProto.getDescriptor(),
          ApiProto.getDescriptor(),
          DescriptorProtos.getDescriptor(),
          SourceContextProto.getDescriptor(),
          TypeProto.getDescriptor(),
          CalendarPeriodProto.getDescriptor(),
          ColorProto.getDescriptor(),
          DateProto.getDescriptor(),
          DateTimeProto.getDescriptor(),
          DayOfWeekProto.getDescriptor(),
          DecimalProto.getDescriptor(),
          ExprProto.getDescriptor(),
          FractionProto.getDescriptor(),
          IntervalProto.getDescriptor(),
          LatLngProto.getDescriptor(),
          LocalizedTextProto.getDescriptor(),
          MoneyProto.getDescriptor(),
          MonthProto.getDescriptor(),
          PhoneNumberProto.getDescriptor(),
          PostalAddressProto.getDescriptor(),
          QuaternionProto.getDescriptor(),
          TimeOfDayProto.getDescriptor());

  /** A registry lets a schema import this and the standard files without a reference. */
  private static final String DECIMAL_PATH = "confluent/type/decimal.proto";

  private static final String DECIMAL_TEXT =
      "syntax = \"proto3\"; package confluent.type; message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }";

  private static final String ENTRY_SUFFIX = "_MapEntry";
  private static final Pattern SCALAR_PATTERN =
      Pattern.compile("double|float|bool|string|bytes|([us]?int|s?fixed)(32|64)");

  private final Map<String, FileDescriptor> filesByName = new HashMap<>();

  private ProtoFiles() {
    STANDARD_FILES.forEach(file -> filesByName.put(file.getName(), file));
  }

  /** See {@link WriterSchema#parse}. */
  static FileDescriptor compileFile(String text, SequencedMap<String, String> references) {
    ProtoFiles files = new ProtoFiles();
    references.forEach(files::addFile);
    return files.buildFile("", text);
  }

  /** Returns whether {@code type} is the entry type of a map, and the text does not declare it. */
  static boolean isImplicitEntry(Descriptor type) {
    return type.getOptions().getMapEntry() && type.getName().endsWith(ENTRY_SUFFIX);
  }

  private void addFile(String name, String text) {
    if (!filesByName.containsKey(name)) {
      filesByName.put(name, buildFile(name, text));
    }
  }

  private FileDescriptor buildFile(String name, String text) {
    ProtoFileElement parsed =
        ProtoParser.Companion.parse(Location.get(name), ProtoText.normalizeText(text));
    boolean isProto3 = parsed.getSyntax() == Syntax.PROTO_3;
    FileDescriptorProto.Builder file =
        FileDescriptorProto.newBuilder()
            .setName(name)
            .setPackage(Objects.requireNonNullElse(parsed.getPackageName(), ""))
            .setSyntax(isProto3 ? "proto3" : "proto2");
    // Otherwise proto2 replaces invalid UTF-8 silently.
    file.getOptionsBuilder().setJavaStringCheckUtf8(true);
    List<FileDescriptor> dependencies = new ArrayList<>();
    for (String path : Iterables.concat(parsed.getImports(), parsed.getPublicImports())) {
      if (path.equals(DECIMAL_PATH)) {
        addFile(path, DECIMAL_TEXT);
      }
      // A missing file may define only options. If it defines a type in use, the build names that.
      FileDescriptor dependency = filesByName.get(path);
      if (dependency != null) {
        if (parsed.getPublicImports().contains(path)) {
          file.addPublicDependency(dependencies.size());
        }
        file.addDependency(path);
        dependencies.add(dependency);
      }
    }
    addTypes(parsed.getTypes(), isProto3, file::addMessageType, file::addEnumType);
    try {
      return FileDescriptor.buildFrom(file.build(), dependencies.toArray(FileDescriptor[]::new));
    } catch (DescriptorValidationException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static void addTypes(
      List<TypeElement> types,
      boolean isProto3,
      Consumer<DescriptorProto> messages,
      Consumer<EnumDescriptorProto> enums) {
    for (TypeElement type : types) {
      if (type instanceof MessageElement message) {
        messages.accept(buildMessage(message, isProto3));
      } else if (type instanceof EnumElement parsed) {
        EnumDescriptorProto.Builder built =
            EnumDescriptorProto.newBuilder().setName(type.getName());
        parsed
            .getConstants()
            .forEach(
                constant ->
                    built
                        .addValueBuilder()
                        .setName(constant.getName())
                        .setNumber(constant.getTag()));
        enums.accept(built.build());
      }
    }
  }

  private static DescriptorProto buildMessage(MessageElement parsed, boolean isProto3) {
    DescriptorProto.Builder message = DescriptorProto.newBuilder().setName(parsed.getName());
    // A schema that was derived from a descriptor declares the entry types of its maps.
    if (parsed.getOptions().stream()
        .anyMatch(
            option ->
                option.getName().equals("map_entry")
                    && option.getValue().toString().equals("true"))) {
      message.getOptionsBuilder().setMapEntry(true);
    }
    // Message indexes count the declared messages, so the entry types of maps follow them.
    addTypes(parsed.getNestedTypes(), isProto3, message::addNestedType, message::addEnumType);
    for (OneOfElement oneOf : parsed.getOneOfs()) {
      oneOf
          .getFields()
          .forEach(field -> addField(message, field).setOneofIndex(message.getOneofDeclCount()));
      message.addOneofDeclBuilder().setName(oneOf.getName());
    }
    for (FieldElement field : parsed.getFields()) {
      FieldDescriptorProto.Builder built = addField(message, field);
      if (isProto3 && field.getLabel() == Label.OPTIONAL) {
        built.setProto3Optional(true).setOneofIndex(message.getOneofDeclCount());
        message.addOneofDeclBuilder().setName("_" + field.getName());
      }
    }
    return message.build();
  }

  private static FieldDescriptorProto.Builder addField(
      DescriptorProto.Builder message, FieldElement parsed) {
    String type = parsed.getType();
    boolean isMap = type.startsWith("map<");
    if (isMap) {
      DescriptorProto.Builder entry =
          message.addNestedTypeBuilder().setName(parsed.getName() + ENTRY_SUFFIX);
      entry.getOptionsBuilder().setMapEntry(true);
      int commaIndex = type.indexOf(',');
      addTypedField(entry, "key", 1, type.substring("map<".length(), commaIndex).strip());
      addTypedField(entry, "value", 2, type.substring(commaIndex + 1, type.length() - 1).strip());
      type = entry.getName();
    }
    FieldDescriptorProto.Builder field =
        addTypedField(message, parsed.getName(), parsed.getTag(), type);
    if (isMap || parsed.getLabel() == Label.REPEATED) {
      field.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED);
    } else if (parsed.getLabel() == Label.REQUIRED) {
      field.setLabel(FieldDescriptorProto.Label.LABEL_REQUIRED);
    }
    if (parsed.getDefaultValue() != null) {
      field.setDefaultValue(convertDefault(parsed.getDefaultValue(), type));
    }
    return field;
  }

  /** Wire turns each octal or hexadecimal escape into a character, where it denotes a byte. */
  private static String convertDefault(String text, String type) {
    boolean mayBeEscaped = text.chars().allMatch(character -> character <= 0xFF);
    ByteString bytes = ByteString.copyFrom(text, mayBeEscaped ? ISO_8859_1 : UTF_8);
    return switch (type) {
      case "bytes" -> TextFormat.escapeBytes(bytes);
      case "string" -> bytes.isValidUtf8() ? bytes.toStringUtf8() : text;
      default -> text;
    };
  }

  private static FieldDescriptorProto.Builder addTypedField(
      DescriptorProto.Builder message, String name, int number, String type) {
    FieldDescriptorProto.Builder field =
        message
            .addFieldBuilder()
            .setName(name)
            .setNumber(number)
            .setLabel(FieldDescriptorProto.Label.LABEL_OPTIONAL);
    return SCALAR_PATTERN.matcher(type).matches()
        ? field.setType(FieldDescriptorProto.Type.valueOf("TYPE_" + type.toUpperCase(Locale.ROOT)))
        : field.setTypeName(type);
  }
}
