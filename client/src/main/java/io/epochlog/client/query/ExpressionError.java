package io.epochlog.client.query;

/** Why an expression has no value for one row. The message quotes no value of that row. */
final class ExpressionError extends RuntimeException {
  private static final long serialVersionUID = 1;

  ExpressionError(String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }

  static ExpressionError createZeroDivision() {
    return new ExpressionError("division by zero");
  }
}
