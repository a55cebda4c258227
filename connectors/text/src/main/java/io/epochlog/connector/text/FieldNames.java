package io.epochlog.connector.text;

import io.epochlog.core.text.Suggestions;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Matches field names to columns: exactly, or else ignoring case, spaces, "_" and "-". */
public final class FieldNames {
  /** The index of a name that denotes no column. */
  public static final int UNKNOWN = -1;

  static final String IGNORE_ADVICE =
      "to discard it, set ignore_fields, or unknown_fields: ignore, and run job update";

  private static final Pattern IGNORED_PATTERN = Pattern.compile("[\\s\\p{Z}_-]");

  /** Words with at most three digits, which excludes card numbers, addresses and most tokens. */
  private static final Pattern IDENTIFIER_PATTERN =
      Pattern.compile("(?=.{1,40}$)[\\p{L}_][\\p{L}_ -]*(\\d[\\p{L}_ -]*){0,3}");

  private final List<String> names;
  private final Map<String, Integer> columnsByExactName = new HashMap<>();
  private final Map<String, Integer> columnsByFoldedName = new HashMap<>();

  /** Creates a matcher of {@code names}, which holds the field name of each column. */
  public FieldNames(List<String> names) {
    this.names = names;
    for (int column = 0; column < names.size(); column++) {
      columnsByExactName.put(names.get(column), column);
      columnsByFoldedName.merge(foldName(names.get(column)), column, (_, _) -> UNKNOWN);
    }
  }

  /** Returns the index of the column that {@code name} denotes, or {@link #UNKNOWN}. */
  public int findColumn(String name) {
    Integer column = columnsByExactName.get(name);
    return column != null ? column : columnsByFoldedName.getOrDefault(foldName(name), UNKNOWN);
  }

  /**
   * Returns the error for a name that denotes no column. The name may be data, as in an object that
   * is keyed by customer, so it is shown only if it is an identifier that a schema or header
   * declares.
   *
   * @param fieldIndex the field's index in its record
   * @param isDeclared whether the name is from a schema or a certain header, and not from a record
   */
  public InputException createUnknownFieldError(String name, int fieldIndex, boolean isDeclared) {
    String cause =
        isDeclared && IDENTIFIER_PATTERN.matcher(name).matches()
            ? Suggestions.describeUnknown("field", name, names)
            : "unknown field at position %d, whose name may be data and is not shown; %s one of: %s"
                .formatted(
                    fieldIndex + 1,
                    Suggestions.findNearest(name, names)
                        .map(nearest -> "did you mean \"" + nearest + "\"? Expected")
                        .orElse("expected"),
                    String.join(", ", names));
    return new InputException(cause + "; " + IGNORE_ADVICE);
  }

  /** Returns the columns' field names, in order. */
  public List<String> getColumnNames() {
    return names;
  }

  private static String foldName(String name) {
    String composed = Normalizer.normalize(name, Normalizer.Form.NFC);
    return IGNORED_PATTERN.matcher(composed).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
