package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.refuseFeature;

import io.epochlog.rpc.proto.QueryColumn;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.AnalyticExpression;
import net.sf.jsqlparser.expression.AnalyticType;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import org.jspecify.annotations.Nullable;

/** A call with positional arguments and at most a FILTER. The name is in lower case. */
record FunctionCall(String name, List<Expression> arguments, @Nullable Expression filter) {
  private static final List<String> NAMES =
      List.of("count", "sum", "min", "max", "last", "date_trunc", "date_bin");

  /** Returns nothing if {@code expression} is no call, and refuses any other modifier. */
  static Optional<FunctionCall> parseCall(Expression expression) {
    return switch (SelectParser.removeParentheses(expression)) {
      case Function call -> Optional.of(parsePlainCall(call));
      case AnalyticExpression call -> Optional.of(parseFilteredCall(call));
      default -> Optional.empty();
    };
  }

  /** Returns the aggregate of this name, or {@code NONE}. */
  QueryColumn.Aggregate findAggregate() {
    return switch (name) {
      case "count" -> QueryColumn.Aggregate.COUNT;
      case "sum" -> QueryColumn.Aggregate.SUM;
      case "min" -> QueryColumn.Aggregate.MIN;
      case "max" -> QueryColumn.Aggregate.MAX;
      case "last" -> QueryColumn.Aggregate.LAST;
      default -> QueryColumn.Aggregate.NONE;
    };
  }

  void requireArgumentCount(int expectedCount) {
    if (arguments.size() != expectedCount) {
      throw QueryErrors.createError(
          "%s has %d arguments; expected %d", name, arguments.size(), expectedCount);
    }
  }

  private static FunctionCall parsePlainCall(Function call) {
    String name = parseName(call.getName());
    refuseFeature(call.isDistinct(), "DISTINCT in an aggregate");
    List<Expression> arguments =
        call.getParameters() == null ? List.of() : List.copyOf(call.getParameters());
    QueryErrors.requireSameSql(
        call, call.getName() + "(" + Objects.toString(call.getParameters(), "") + ")");
    return new FunctionCall(name, arguments, null);
  }

  private static FunctionCall parseFilteredCall(AnalyticExpression call) {
    refuseFeature(call.getType() == AnalyticType.OVER, "a window function (OVER)");
    refuseFeature(call.getType() != AnalyticType.FILTER_ONLY, "WITHIN GROUP");
    String name = parseName(call.getName());
    refuseFeature(call.isDistinct() || call.isUnique(), "DISTINCT in an aggregate");
    AnalyticExpression expected = new AnalyticExpression();
    expected.setName(call.getName());
    expected.setType(call.getType());
    expected.setExpression(call.getExpression());
    expected.setFilterExpression(call.getFilterExpression());
    QueryErrors.requireSameSql(call, expected);
    return new FunctionCall(
        name, Stream.ofNullable(call.getExpression()).toList(), call.getFilterExpression());
  }

  /** Precedes the check of modifiers, whose error advises the call without them. */
  private static String parseName(String identifier) {
    String name = Identifiers.parseName(identifier);
    if (!NAMES.contains(name)) {
      throw QueryErrors.createError(
          "the function %s is not supported; expected %s or %s",
          name, String.join(", ", NAMES.subList(0, NAMES.size() - 1)), NAMES.getLast());
    }
    return name;
  }
}
