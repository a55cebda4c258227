package io.epochlog.testing;

import com.google.common.base.Throwables;
import org.junit.jupiter.api.function.Executable;

/** Keeps the test of an open bug in the build. docs/known-issues.md lists these bugs. */
public final class ExpectedFailure {
  private ExpectedFailure() {}

  /**
   * Runs a check of the correct behavior, and passes only if it fails with the known symptom. Keep
   * the setup outside {@code correctBehavior}, so that a fix only has to remove this call.
   *
   * @param symptom text in the message of the failure or of one of its causes, such as the wrong
   *     value
   */
  public static void assertFailsWith(String symptom, Executable correctBehavior) {
    try {
      correctBehavior.execute();
    } catch (Throwable failure) {
      if (Throwables.getCausalChain(failure).stream()
          .anyMatch(cause -> cause.toString().contains(symptom))) {
        return;
      }
      throw new AssertionError("the failure lacks the known symptom '" + symptom + "'", failure);
    }
    throw new AssertionError(
        "the known symptom '"
            + symptom
            + "' is gone: make this an ordinary test, and remove its line from docs/known-issues.md");
  }
}
