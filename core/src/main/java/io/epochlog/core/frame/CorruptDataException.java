package io.epochlog.core.frame;

/** Stored or received bytes are not a valid frame or block. Another replica may be intact. */
public final class CorruptDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Creates an exception whose message names the invalid value. */
  public CorruptDataException(String message) {
    super(message);
  }

  /** Creates an exception for an error that a decompressor or parser reported. */
  public CorruptDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
