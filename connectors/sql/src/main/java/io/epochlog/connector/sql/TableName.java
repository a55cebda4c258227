package io.epochlog.connector.sql;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A table's name, with its schema if the user gave one. Neither part is quoted. */
public record TableName(@Nullable String schema, String name) {
  private static final String PART = "(\"(?:[^\"\\x00]|\"\")+\"|[^.\"\\x00][^.\\x00]*)";
  private static final Pattern NAME_PATTERN = Pattern.compile("(?:" + PART + "\\.)?" + PART);

  /** Parses {@code table} or {@code schema.table}. A part that contains a dot is double-quoted. */
  public static TableName parse(String text) {
    Matcher parts = NAME_PATTERN.matcher(text.strip());
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "expected table or schema.table, with double quotes around a part that contains a dot,"
              + " but got: "
              + text);
    }
    String schema = parts.group(1);
    return new TableName(schema == null ? null : unquotePart(schema), unquotePart(parts.group(2)));
  }

  /** Returns {@code identifier} as a quoted SQL identifier. */
  public static String quoteIdentifier(String identifier) {
    return '"' + identifier.replace("\"", "\"\"") + '"';
  }

  /** Returns the name that an unquoted spelling of this one denotes in a case-folding database. */
  public TableName toLowerCase() {
    return new TableName(
        schema == null ? null : schema.toLowerCase(Locale.ROOT), name.toLowerCase(Locale.ROOT));
  }

  /** Returns whether both names can denote one table. A name without a schema may be in any. */
  public boolean mayEqual(TableName other) {
    return name.equalsIgnoreCase(other.name)
        && (schema == null || other.schema == null || schema.equalsIgnoreCase(other.schema));
  }

  /** Returns the quoted form, for SQL text and messages. */
  @Override
  public String toString() {
    return (schema == null ? "" : quoteIdentifier(schema) + ".") + quoteIdentifier(name);
  }

  private static String unquotePart(String part) {
    return part.startsWith("\"")
        ? part.substring(1, part.length() - 1).replace("\"\"", "\"")
        : part;
  }
}
