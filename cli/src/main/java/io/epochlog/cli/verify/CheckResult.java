package io.epochlog.cli.verify;

import java.util.List;

/**
 * The outcome of comparing a sink's output with its input.
 *
 * @param rowCount the rows found in the sink
 * @param problems the first problems found; empty if the output is right
 */
public record CheckResult(long rowCount, List<String> problems) {
  static final int MAX_PROBLEM_COUNT = 10;

  /** Keeps the first problems only. */
  public CheckResult {
    problems = problems.stream().limit(MAX_PROBLEM_COUNT).toList();
  }

  /** Returns whether the sink holds every expected row exactly once, unaltered and in order. */
  public boolean isCorrect() {
    return problems.isEmpty();
  }
}
