package io.epochlog.jobs.query;

import java.util.List;
import java.util.Locale;
import net.sf.jsqlparser.expression.Alias;

/** Resolves SQL identifiers. */
final class Identifiers {
  private Identifiers() {}

  /** Removes the quotes of {@code identifier}, or without them converts it to lower case. */
  static String parseName(String identifier) {
    return isQuoted(identifier)
        ? identifier.substring(1, identifier.length() - 1).replace("\"\"", "\"")
        : identifier.toLowerCase(Locale.ROOT);
  }

  static String parseAlias(Alias alias) {
    String name = parseName(alias.getName());
    if (alias.getAliasColumns() != null || name.isBlank() || alias.getName().matches("['`].*")) {
      throw QueryErrors.createUnsupportedError(
          alias.toString().strip(), "a name, or one in double quotes");
    }
    return name;
  }

  /**
   * Returns the index of {@code identifier} in {@code names}, or -1. Without quotes it also matches
   * the only name that differs from it in case.
   */
  static int findIndex(String identifier, List<String> names) {
    int index = names.indexOf(parseName(identifier));
    if (index >= 0 || isQuoted(identifier)) {
      return index;
    }
    List<String> matches = names.stream().filter(identifier::equalsIgnoreCase).toList();
    return matches.size() == 1 ? names.indexOf(matches.getFirst()) : -1;
  }

  private static boolean isQuoted(String identifier) {
    return identifier.startsWith("\"");
  }
}
