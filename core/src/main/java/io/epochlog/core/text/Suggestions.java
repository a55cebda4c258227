package io.epochlog.core.text;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Suggests the known name that a misspelled one stands for. */
public final class Suggestions {
  private Suggestions() {}

  /** Returns the known name at the least edit distance from {@code name}, if it is plausible. */
  public static Optional<String> findNearest(String name, Collection<String> knownNames) {
    return knownNames.stream()
        .sorted()
        .filter(
            known ->
                computeEditDistance(name, known) <= Math.max(name.length(), known.length()) / 2)
        .min(Comparator.comparingInt(known -> computeEditDistance(name, known)));
  }

  /** Returns a message such as {@code unknown key "tabel"; did you mean "table"? Expected ...}. */
  public static String describeUnknown(String noun, String name, Collection<String> knownNames) {
    return "unknown %s \"%s\"; %s one of: %s"
        .formatted(
            noun,
            name,
            findNearest(name, knownNames)
                .map(nearest -> "did you mean \"" + nearest + "\"? Expected")
                .orElse("expected"),
            String.join(", ", new TreeSet<>(knownNames)));
  }

  /** Computes the Levenshtein distance, ignoring case. */
  private static int computeEditDistance(String first, String second) {
    String left = first.toLowerCase(Locale.ROOT);
    String right = second.toLowerCase(Locale.ROOT);
    int[] distances = IntStream.rangeClosed(0, right.length()).toArray();
    for (int row = 0; row < left.length(); row++) {
      int diagonal = distances[0]++;
      for (int column = 0; column < right.length(); column++) {
        int substitution = diagonal + (left.charAt(row) == right.charAt(column) ? 0 : 1);
        diagonal = distances[column + 1];
        distances[column + 1] = Math.min(substitution, Math.min(diagonal, distances[column]) + 1);
      }
    }
    return distances[right.length()];
  }
}
