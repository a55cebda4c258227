package io.epochlog.connector.generator;

/** How rows are spread over the keys. */
public enum KeyDistribution {
  /** Zipf with exponent 0.8, which makes a few vnodes hot. */
  ZIPF,
  /** One key has half of all rows, and the others follow {@link #ZIPF}. */
  HOT_KEY,
  /** All keys are equally likely. */
  UNIFORM,
  /** Each row has a key of its own. */
  UNIQUE
}
