package io.epochlog.rpc.config;

/** A configuration or credential file that cannot be used. The message is meant for the user. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Creates an exception whose message names the file and, where there is one, the field. */
  public ConfigException(String message) {
    super(message);
  }

  /** Creates an exception that keeps its cause for the log. */
  public ConfigException(String message, Throwable cause) {
    super(message, cause);
  }
}
