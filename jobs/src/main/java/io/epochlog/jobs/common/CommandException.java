package io.epochlog.jobs.common;

/** An expected failure of a command. Its message names the cause and the fix. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Creates a failure with a message for the user. */
  public CommandException(String message) {
    super(message);
  }

  /** Creates a failure with a message for the user, which already describes {@code cause}. */
  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
