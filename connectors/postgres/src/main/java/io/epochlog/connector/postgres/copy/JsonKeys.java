package io.epochlog.connector.postgres.copy;

import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/** Finds the JSON that jsonb would alter: of an object's equal keys, it keeps only the last. */
final class JsonKeys {
  /** The server's stack ends at a lower depth. */
  private static final int MAX_NESTING_DEPTH = 50_000;

  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_NESTING_DEPTH)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private static final JsonFactory STRICT_FACTORY =
      FACTORY.rebuild().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private JsonKeys() {}

  /** Returns whether the UTF-8 text starts with a JSON value in which no object repeats a key. */
  static boolean hasUniqueKeys(byte[] data, int offset, int length) {
    try (JsonParser parser =
        STRICT_FACTORY.createParser(ObjectReadContext.empty(), data, offset, length)) {
      parser.nextToken();
      parser.skipChildren();
      return true;
    } catch (JacksonException e) {
      return false;
    }
  }
}
