package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;

/** Tells a sum of zero from null, by the counts of all sinks that have written the sum. */
record SumRules(RowLayout layout, SharedState shared) {
  boolean hasValues(Group group, RowLayout.CountedSum sum) {
    return !isCountZero(group, sum, false);
  }

  boolean hasOnlyNulls(Group group, RowLayout.CountedSum sum) {
    return !hasValues(group, sum) && !isCountZero(group, sum, true);
  }

  /** Returns whether the counts show that a key rightly has none of this sink's fields. */
  boolean areAllFieldsNull(Group group) {
    return layout.sums().size() == layout.fields().size()
        && shared.otherCounts().isEmpty()
        && layout.sums().stream().allMatch(sum -> hasOnlyNulls(group, sum));
  }

  boolean hasAnyValues(Group group) {
    for (RowLayout.CountedSum sum : layout.sums()) {
      if (hasValues(group, sum)) {
        return true;
      }
    }
    return false;
  }

  /** Deletes a key's entries in hashes of counts, because they belong to deleted fields. */
  void resetCounts(CommitPart part, Group group, Collection<String> countsKeys) {
    countsKeys.forEach(countsKey -> part.deleteField(countsKey.getBytes(UTF_8), group.key));
    if (countsKeys.contains(layout.countsKey())) {
      Arrays.fill(group.values, layout.fields().size(), group.values.length, null);
    }
    for (int index = 0; index < group.otherCounts.length; index++) {
      String countsKey = shared.otherCounts().get(index).countsKey();
      if (countsKey != null && countsKeys.contains(countsKey)) {
        group.otherCounts[index] = null;
      }
    }
  }

  private boolean isCountZero(Group group, RowLayout.CountedSum sum, boolean countsRows) {
    byte[] total = group.values[countsRows ? sum.rowCountColumn() : sum.valueCountColumn()];
    for (int index = 0; index < group.otherCounts.length; index++) {
      CountLayouts.Location location = shared.otherCounts().get(index);
      byte[] count = group.otherCounts[index];
      if (count != null
          && location.countsRows() == countsRows
          && location.sumName().equals(layout.fieldNames().get(sum.column()))) {
        total =
            total == null
                ? count
                : Objects.requireNonNullElse(NumberText.addNumbers(count, total), total);
      }
    }
    return NumberText.isZero(total);
  }
}
