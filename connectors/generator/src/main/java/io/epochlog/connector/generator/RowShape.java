package io.epochlog.connector.generator;

/** The built-in schemas and their values. */
public enum RowShape {
  /** The benchmark row: a card payment with 128 bytes of values. */
  CARD_EVENT(0),
  /** The benchmark row's card token, a count of 1, its amount and its timestamp: 40 bytes. */
  FEATURE(0),
  /** A key, a timestamp and a number: 20 bytes. */
  TINY(0),
  /** A key, a timestamp and 250 float32 features: 1 KiB. */
  FEATURES_1K(0),
  /** A key, a timestamp, two low-cardinality strings and a JSON document: about 250 bytes. */
  JSON_EVENT(0),
  /** A key and random bytes, {@code row_bytes} in all. */
  INCOMPRESSIBLE(128),
  /** A key and text of random words, {@code row_bytes} in all. */
  WIDE(1 << 20);

  private final int defaultRowBytes;

  RowShape(int defaultRowBytes) {
    this.defaultRowBytes = defaultRowBytes;
  }

  /** Returns the default of {@code row_bytes}, or 0 if the shape has no such option. */
  public int getDefaultRowBytes() {
    return defaultRowBytes;
  }
}
