package io.epochlog.jobs.query;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.FormatMethod;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;

/** Creates the refusals of a query. */
final class QueryErrors {
  private static final int MAX_QUOTED_LENGTH = 120;

  private QueryErrors() {}

  @FormatMethod
  static InvalidOptionException createError(String format, Object... arguments) {
    return new InvalidOptionException(ConnectorOptions.QUERY_KEY, format.formatted(arguments));
  }

  /** Refuses {@code node}, and names what may stand in its position. */
  static InvalidOptionException createUnsupportedError(Object node, String expected) {
    return createError("%s is not supported; expected %s", quoteSql(node), expected);
  }

  static void refuseFeature(boolean isPresent, String feature) {
    if (isPresent) {
      throw createError("%s is not supported", feature);
    }
  }

  /**
   * The parser accepts the modifiers of many dialects. This refuses all that the planner would
   * ignore, by comparing {@code node} with {@code expected}, which has only the parts that it
   * reads.
   */
  static void requireSameSql(Object node, Object expected) {
    if (!node.toString().equals(expected.toString())) {
      throw createUnsupportedError(node, quoteSql(expected));
    }
  }

  static String quoteSql(Object node) {
    return "\"" + Ascii.truncate(node.toString(), MAX_QUOTED_LENGTH, "...") + "\"";
  }
}
