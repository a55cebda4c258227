package io.epochlog.testing;

import static io.epochlog.testing.ExpectedFailure.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  void acceptsTheSymptomInACause() {
    assertThatCode(() -> assertFailsWith("row 7", ExpectedFailureTest::throwFailure))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsAnotherFailure() {
    assertThatThrownBy(() -> assertFailsWith("row 8", ExpectedFailureTest::throwFailure))
        .hasMessageContaining("lacks the known symptom");
  }

  @Test
  void failsOnceTheBugIsGone() {
    assertThatThrownBy(() -> assertFailsWith("row 7", () -> {})).hasMessageContaining("is gone");
  }

  private static void throwFailure() throws IOException {
    throw new IOException("delivery failed", new IllegalStateException("row 7 is missing"));
  }
}
