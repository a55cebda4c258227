package io.epochlog.client.writer;

/** A row that a log cannot store. The rows appended together with it are discarded. */
public final class InvalidRowException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  InvalidRowException(String message) {
    super(message);
  }
}
