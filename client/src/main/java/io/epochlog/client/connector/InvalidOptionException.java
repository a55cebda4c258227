package io.epochlog.client.connector;

/** A connector option that is missing or wrong. The key locates the line in the job file. */
public final class InvalidOptionException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String key;

  /** Creates a failure whose {@code message} names the value and the fix. */
  public InvalidOptionException(String key, String message) {
    super(message);
    this.key = key;
  }

  /** Returns the key of the option. */
  public String getKey() {
    return key;
  }
}
