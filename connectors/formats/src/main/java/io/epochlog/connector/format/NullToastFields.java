package io.epochlog.connector.format;

import com.google.common.primitives.Ints;
import io.epochlog.connector.text.FieldNames;
import io.epochlog.connector.text.FieldPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The fields of an event's {@code after}, and whether Debezium has no placeholder for each, and so
 * sends an unchanged TOAST value as null. It also has the defaults that may stand for a null.
 * Immutable.
 */
record NullToastFields(List<Field> fields) {
  static final NullToastFields NONE = new NullToastFields(List.of());

  /** A value of this length is no larger than a TOAST pointer, so it stays in its row. */
  private static final int MAX_INLINE_BIT_COUNT = 64;

  private static final String BITS_NAME = "io.debezium.data.Bits";

  /** The elements of the arrays that have a placeholder, as Kafka Connect and Avro name them. */
  private static final Set<String> PLACEHOLDER_ELEMENTS =
      Set.of(
          "string",
          "bytes",
          "int32",
          "int64",
          "int",
          "long",
          "io.debezium.data.Json",
          "io.debezium.data.Uuid",
          "io.debezium.time.Date");

  /** Those that also stand for arrays without a placeholder, such as inet[], oid[] and domains. */
  private static final Set<String> AMBIGUOUS_ELEMENTS =
      Set.of("string", "int32", "int64", "int", "long");

  record Field(String name, Risk risk, @Nullable FieldDefault nullableDefault) {}

  /** When a null in a field may stand for an unchanged value. */
  enum Risk {
    NONE,
    /**
     * A string, which is the type of a bytea unless {@code binary.handling.mode} is {@code bytes}.
     */
    BYTES_COLUMN,
    /** An array that has the schema of one with a placeholder; see {@link FieldHistoryCheck}. */
    LARGE_VALUE,
    ANY_COLUMN
  }

  static NullToastFields fromConnect(JsonNode event) {
    return new NullToastFields(
        event
            .path("fields")
            .valueStream()
            .filter(part -> part.path("field").asString("").equals("after"))
            .flatMap(after -> after.path("fields").valueStream())
            .map(
                field ->
                    new Field(
                        field.path("field").asString(""),
                        getRisk(
                            getTypeName(field),
                            getTypeName(field.path("items")),
                            field.path("parameters").path("length").asString("")),
                        FieldDefault.fromConnect(field)))
            .toList());
  }

  static NullToastFields fromAvro(Schema root) {
    Schema event = selectBranch(root);
    Schema.Field after = event.getType() == Schema.Type.RECORD ? event.getField("after") : null;
    if (after == null || selectBranch(after.schema()).getType() != Schema.Type.RECORD) {
      return NONE;
    }
    List<Field> fields = new ArrayList<>();
    for (Schema.Field field : selectBranch(after.schema()).getFields()) {
      Schema type = selectBranch(field.schema());
      String elementType =
          type.getType() == Schema.Type.ARRAY
              ? getTypeName(selectBranch(type.getElementType()))
              : "";
      fields.add(
          new Field(
              field.name(),
              getRisk(
                  getTypeName(type),
                  elementType,
                  type.getObjectProp("connect.parameters") instanceof Map<?, ?> parameters
                      ? String.valueOf(parameters.get("length"))
                      : ""),
              FieldDefault.fromAvro(field)));
    }
    return new NullToastFields(fields);
  }

  /** Returns the field that a path's {@code name} denotes, if there is one. */
  @Nullable Field findField(String name) {
    int index = new FieldNames(fields.stream().map(Field::name).toList()).findColumn(name);
    return index == FieldNames.UNKNOWN ? null : fields.get(index);
  }

  /** Returns the fields that a column with {@code path} reads, in whole or in part. */
  List<Field> findReadFields(FieldPath path) {
    List<FieldPath.Step> steps = PlaceholderCheck.findStepsInRow(path);
    if (steps != null && steps.isEmpty()) {
      return fields;
    }
    return steps != null && steps.getFirst() instanceof FieldPath.Name(String name)
        ? Stream.ofNullable(findField(name)).toList()
        : List.of();
  }

  private static Risk getRisk(String type, String elementType, String length) {
    Integer bitCount = Ints.tryParse(length);
    if ((type.equals(BITS_NAME) && (bitCount == null || bitCount > MAX_INLINE_BIT_COUNT))
        || (type.equals("array") && !PLACEHOLDER_ELEMENTS.contains(elementType))) {
      return Risk.ANY_COLUMN;
    }
    if (type.equals("array") && AMBIGUOUS_ELEMENTS.contains(elementType)) {
      return Risk.LARGE_VALUE;
    }
    return type.equals("string") ? Risk.BYTES_COLUMN : Risk.NONE;
  }

  private static String getTypeName(JsonNode type) {
    return type.path("name").asString(type.path("type").asString(""));
  }

  private static String getTypeName(Schema type) {
    return Objects.requireNonNullElse(
        type.getProp("connect.name"),
        Objects.requireNonNullElse(type.getProp("connect.type"), type.getType().getName()));
  }

  /** Returns the type of an optional value. */
  private static Schema selectBranch(Schema type) {
    return type.isUnion()
        ? type.getTypes().stream().filter(branch -> !branch.isNullable()).findFirst().orElse(type)
        : type;
  }
}
