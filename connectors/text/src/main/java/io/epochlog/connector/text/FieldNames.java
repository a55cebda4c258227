package io.epochlog.connector.text;

import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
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

  private static final Pattern IGNORED_PATTERN = Pattern.compile("[\\s\\p{Z}_-]");

  private final Schema schema;
  private final Map<String, Integer> columnsByExactName = new HashMap<>();
  private final Map<String, Integer> columnsByFoldedName = new HashMap<>();

  /** Creates a matcher of the columns of {@code schema}. */
  public FieldNames(Schema schema) {
    this.schema = schema;
    for (int column = 0; column < schema.getColumnCount(); column++) {
      String name = schema.getColumn(column).name();
      columnsByExactName.put(name, column);
      columnsByFoldedName.merge(foldName(name), column, (_, _) -> UNKNOWN);
    }
  }

  /** Returns the index of the column that {@code name} denotes, or {@link #UNKNOWN}. */
  public int findColumn(String name) {
    Integer column = columnsByExactName.get(name);
    return column != null ? column : columnsByFoldedName.getOrDefault(foldName(name), UNKNOWN);
  }

  /** Returns the index of the column that {@code name} denotes, or throws. */
  public int getColumn(String name) {
    int column = findColumn(name);
    if (column == UNKNOWN) {
      String quoted = InputException.quoteText(name);
      throw new InputException(
          Suggestions.describeUnknown(
              "field", quoted.substring(1, quoted.length() - 1), getColumnNames()));
    }
    return column;
  }

  /** Returns the columns' names, in order. */
  public List<String> getColumnNames() {
    return schema.columns().stream().map(Column::name).toList();
  }

  private static String foldName(String name) {
    String composed = Normalizer.normalize(name, Normalizer.Form.NFC);
    return IGNORED_PATTERN.matcher(composed).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
