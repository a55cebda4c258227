package io.epochlog.client.encryption;

/** A job's key file is missing, invalid or lacks the job's key. The message has no key material. */
public final class KeyFileException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  private final String problem;

  KeyFileException(String keyFile, String problem) {
    super("encryption_key_file " + keyFile + " " + problem);
    this.problem = keyFile + " " + problem;
  }

  /** Returns the message without the name of the option. */
  public String getProblem() {
    return problem;
  }
}
