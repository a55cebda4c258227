package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;
import static io.epochlog.jobs.query.QueryErrors.refuseFeature;

import io.epochlog.client.connector.InvalidOptionException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.AnalyticExpression;
import net.sf.jsqlparser.expression.AnalyticType;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.TimeKeyExpression;
import net.sf.jsqlparser.statement.select.OrderByElement;
import net.sf.jsqlparser.statement.select.Select;
import org.jspecify.annotations.Nullable;

/** A call with positional arguments, and at most ORDER BY and FILTER. The name is in lower case. */
record FunctionCall(
    String name,
    List<Expression> arguments,
    List<OrderByElement> order,
    @Nullable Expression filter) {
  private static final String WINDOWS_ADVICE =
      "; for a sliding window, use GROUP BY and the sink's key windows";

  /** Returns nothing if {@code expression} is no call, and refuses any other modifier. */
  static Optional<FunctionCall> parseCall(Expression expression) {
    return switch (SelectParser.removeParentheses(expression)) {
      case Function call -> Optional.of(parsePlainCall(call));
      case AnalyticExpression call -> Optional.of(parseFilteredCall(call));
      case TimeKeyExpression clock -> throw createClockError(clock.toString());
      default -> Optional.empty();
    };
  }

  boolean isAggregate() {
    return AggregatePlanner.NAMES.contains(name);
  }

  void requireArgumentCount(int minCount, int maxCount) {
    if (arguments.size() < minCount || arguments.size() > maxCount) {
      throw createError(
          "%s has %d arguments; expected %d",
          name, arguments.size(), Math.clamp(arguments.size(), minCount, maxCount));
    }
  }

  private static FunctionCall parsePlainCall(Function call) {
    String name = parseName(call.getName());
    refuseFeature(call.isDistinct(), "DISTINCT in an aggregate");
    if (name.equals("substring") && call.getNamedParameters() != null) {
      List<Expression> arguments = List.copyOf(call.getNamedParameters());
      String keywords = String.join(" ", call.getNamedParameters().getNames()).strip();
      refuseFeature(!keywords.matches("(?i)from( for)?"), "substring with " + keywords);
      QueryErrors.requireSameSql(call, call.getName() + call.getNamedParameters());
      return new FunctionCall(name, arguments, List.of(), null);
    }
    List<Expression> arguments =
        call.getParameters() == null ? List.of() : List.copyOf(call.getParameters());
    List<OrderByElement> order = Objects.requireNonNullElse(call.getOrderByElements(), List.of());
    QueryErrors.requireSameSql(
        call,
        call.getName()
            + "("
            + Objects.toString(call.getParameters(), "")
            + Select.orderByToString(order)
            + ")");
    return new FunctionCall(name, arguments, order, null);
  }

  private static FunctionCall parseFilteredCall(AnalyticExpression call) {
    if (call.getType() == AnalyticType.OVER) {
      throw createError("a window function (OVER) is not supported%s", WINDOWS_ADVICE);
    }
    refuseFeature(call.getType() != AnalyticType.FILTER_ONLY, "WITHIN GROUP");
    String name = parseName(call.getName());
    refuseFeature(call.isDistinct() || call.isUnique(), "DISTINCT in an aggregate");
    AnalyticExpression expected = new AnalyticExpression();
    expected.setName(call.getName());
    expected.setType(call.getType());
    expected.setExpression(call.getExpression());
    // The parser keeps a second argument as the offset of lag.
    expected.setOffset(call.getOffset());
    expected.setFuncOrderBy(call.getFuncOrderBy());
    expected.setFilterExpression(call.getFilterExpression());
    QueryErrors.requireSameSql(call, expected);
    return new FunctionCall(
        name,
        Stream.of(call.getExpression(), call.getOffset()).filter(Objects::nonNull).toList(),
        Objects.requireNonNullElse(call.getFuncOrderBy(), List.of()),
        call.getFilterExpression());
  }

  /** Precedes the check of modifiers, whose error advises the call without them. */
  private static String parseName(String identifier) {
    String name = Identifiers.parseName(identifier);
    if (name.equals("now")) {
      throw createClockError(name);
    }
    if (!AggregatePlanner.NAMES.contains(name) && !FunctionPlanner.NAMES.contains(name)) {
      throw createError(
          "the function %s is not supported; the aggregates are %s, and the other functions %s",
          name,
          String.join(", ", AggregatePlanner.NAMES),
          String.join(", ", FunctionPlanner.NAMES));
    }
    return name;
  }

  private static InvalidOptionException createClockError(String name) {
    return createError(
        "the function %s is not supported, because a row's result cannot depend on when it is read%s",
        name, WINDOWS_ADVICE);
  }
}
