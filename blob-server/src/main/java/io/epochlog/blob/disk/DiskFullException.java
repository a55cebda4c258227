package io.epochlog.blob.disk;

import java.io.IOException;

/** The file system has no space for a write. */
public final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1L;

  /** Creates an exception with the operating system's message. */
  public DiskFullException(String message) {
    super(message);
  }
}
