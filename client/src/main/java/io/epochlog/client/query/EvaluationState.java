package io.epochlog.client.query;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Which rows an expression is evaluated for, and the errors of those rows. An expression gives any
 * value for the other rows, such as those for which CASE takes another branch.
 */
final class EvaluationState {
  private final byte[] allRows;
  private final @Nullable String[] errors;
  private boolean hasErrors;
  private String location = "";
  private IntPredicate ignoresErrors = index -> false;

  /** {@link Condition#TRUE} for each active row. Whoever replaces it restores it. */
  byte[] mask;

  EvaluationState(int maxRowCount) {
    allRows = new byte[maxRowCount];
    Arrays.fill(allRows, Condition.TRUE);
    mask = allRows;
    errors = new @Nullable String[maxRowCount];
  }

  int getMaxRowCount() {
    return allRows.length;
  }

  boolean isActive(int index) {
    return mask[index] == Condition.TRUE;
  }

  /** Forgets the errors, and makes all rows active. */
  void reset() {
    mask = allRows;
    if (hasErrors) {
      Arrays.fill(errors, null);
      hasErrors = false;
    }
  }

  /** Names the part of the query that is evaluated next, and the rows in which it may fail. */
  void setLocation(String location, IntPredicate ignoresErrors) {
    this.location = location;
    this.ignoresErrors = ignoresErrors;
  }

  /** Keeps the first error of each active row. */
  void recordError(int index, ExpressionError error) {
    if (isActive(index) && errors[index] == null && !ignoresErrors.test(index)) {
      errors[index] = error.getMessage() + " in " + location;
      hasErrors = true;
    }
  }

  boolean hasErrors() {
    return hasErrors;
  }

  @Nullable String[] copyErrors() {
    return errors.clone();
  }
}
