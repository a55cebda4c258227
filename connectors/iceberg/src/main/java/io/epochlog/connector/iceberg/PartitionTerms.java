package io.epochlog.connector.iceberg;

import com.google.common.base.Splitter;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.core.text.Suggestions;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Types;

/** Converts the option {@code partition_by} to the partition spec of a new table. */
final class PartitionTerms {
  static final String KEY = "partition_by";

  /** Splits at the commas outside parentheses. */
  private static final Splitter TERM_SPLITTER =
      Splitter.onPattern(",(?![^(]*\\))").trimResults().omitEmptyStrings();

  private static final Pattern TRANSFORM_PATTERN =
      Pattern.compile(
          "(?<transform>\\w+)\\s*\\((\\s*(?<leading>\\d+)\\s*,)?(?<column>[^,]+)"
              + "(,\\s*(?<trailing>\\d+)\\s*)?\\)");

  private PartitionTerms() {}

  /** Throws {@link InvalidOptionException} if a term does not apply to {@code schema}. */
  static PartitionSpec buildSpec(List<String> terms, Schema schema) {
    PartitionSpec.Builder builder = PartitionSpec.builderFor(schema);
    try {
      // YAML splits [bucket(16, id)] into two elements.
      for (String term : TERM_SPLITTER.split(String.join(",", terms))) {
        addField(builder, schema, term);
      }
      return builder.build();
    } catch (IllegalArgumentException | ValidationException failure) {
      throw new InvalidOptionException(KEY, KEY + ": " + failure.getMessage());
    }
  }

  private static void addField(PartitionSpec.Builder builder, Schema schema, String term) {
    Matcher match = TRANSFORM_PATTERN.matcher(term);
    if (!match.matches() || schema.asStruct().field(term) != null) {
      builder.identity(resolveColumn(schema, term));
      return;
    }
    String column = resolveColumn(schema, match.group("column").strip());
    List<Integer> arguments =
        Stream.of(match.group("leading"), match.group("trailing"))
            .filter(Objects::nonNull)
            .map(Integer::valueOf)
            .toList();
    String transform = match.group("transform").toLowerCase(Locale.ROOT).replaceFirst("s$", "");
    String name = chooseFieldName(schema, column + "_" + transform.replace("truncate", "trunc"));
    switch (transform + "/" + arguments.size()) {
      case "identity/0" -> builder.identity(column);
      case "year/0" -> builder.year(column, name);
      case "month/0" -> builder.month(column, name);
      case "day/0" -> builder.day(column, name);
      case "hour/0" -> builder.hour(column, name);
      case "bucket/1" -> builder.bucket(column, arguments.getFirst(), name);
      case "truncate/1" -> builder.truncate(column, arguments.getFirst(), name);
      default ->
          throw new IllegalArgumentException(
              "expected COLUMN, year(COLUMN), month(COLUMN), day(COLUMN), hour(COLUMN),"
                  + " bucket(N, COLUMN) or truncate(N, COLUMN), but got \""
                  + term
                  + "\"");
    }
  }

  /** Iceberg refuses a transformed field that has the name of a column. */
  private static String chooseFieldName(Schema schema, String name) {
    return listColumnNames(schema).stream().anyMatch(name::equalsIgnoreCase)
        ? chooseFieldName(schema, name + "_")
        : name;
  }

  private static String resolveColumn(Schema schema, String name) {
    List<String> names = listColumnNames(schema);
    if (names.contains(name)) {
      return name;
    }
    List<String> matches = names.stream().filter(name::equalsIgnoreCase).toList();
    if (matches.size() != 1) {
      throw new IllegalArgumentException(Suggestions.describeUnknown("column", name, names));
    }
    return matches.getFirst();
  }

  private static List<String> listColumnNames(Schema schema) {
    return schema.columns().stream().map(Types.NestedField::name).toList();
  }
}
