package io.epochlog.core.row;

/** The kind of change that a row describes. */
public enum Operation {
  INSERT(0),
  UPDATE_BEFORE(1),
  UPDATE_AFTER(2),
  DELETE(3);

  private static final Operation[] BY_CODE = {INSERT, UPDATE_BEFORE, UPDATE_AFTER, DELETE};

  private final byte code;

  Operation(int code) {
    this.code = (byte) code;
  }

  /** Returns the stable code that row batches and blocks store. */
  public byte getCode() {
    return code;
  }

  /** Returns whether the operation of {@code code} withdraws an earlier row. */
  public static boolean isRetraction(byte code) {
    return code == DELETE.code || code == UPDATE_BEFORE.code;
  }

  /** Returns the operation whose {@link #getCode} is {@code code}. */
  public static Operation fromCode(int code) {
    if (code < 0 || code >= BY_CODE.length) {
      throw new IllegalArgumentException("unknown operation code " + code);
    }
    return BY_CODE[code];
  }
}
