package io.epochlog.jobs.query;

import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.core.text.Suggestions;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryExpression;
import java.util.List;
import java.util.Optional;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.DateUnitExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.select.Select;

/**
 * Plans columns and time buckets.
 *
 * @param tableName the name or alias of the log in the query
 */
record ValuePlanner(Schema logSchema, String tableName) {
  /** Returns the identifier if {@code expression} is one without a qualifier. */
  static Optional<String> findBareIdentifier(Expression expression) {
    return switch (SelectParser.removeParentheses(expression)) {
      // The parser takes a column such as "hour" for a unit of time.
      case DateUnitExpression unit -> Optional.of(unit.toString());
      case Column column when column.toString().equals(column.getColumnName()) ->
          Optional.of(column.getColumnName());
      default -> Optional.empty();
    };
  }

  QueryExpression planValue(Expression expression) {
    Optional<String> identifier = findBareIdentifier(expression);
    if (identifier.isPresent()) {
      return planColumn(identifier.get());
    }
    Expression inner = SelectParser.removeParentheses(expression);
    if (inner instanceof Column column && column.getTable() != null) {
      QueryErrors.requireSameSql(column, column.getTable() + "." + column.getColumnName());
      checkQualifier(column.getTable());
      return planColumn(column.getColumnName());
    }
    QueryErrors.refuseFeature(inner instanceof Select, "a subquery");
    return FunctionCall.parseCall(inner)
        .map(this::planCall)
        .orElseThrow(
            () ->
                QueryErrors.createError(
                    "%s %s is not supported; expected a column, date_trunc or date_bin",
                    describeKind(inner), QueryErrors.quoteSql(inner)));
  }

  ColumnType getType(QueryExpression value) {
    return QueryPlans.getType(value, logSchema);
  }

  /**
   * Returns whether PostgreSQL gives the valid value {@code expression} the type timestamp without
   * time zone. Only {@code date_bin} of a date and such an origin starts that.
   */
  boolean lacksTimeZone(Expression expression) {
    FunctionCall call = FunctionCall.parseCall(expression).orElse(null);
    if (call == null) {
      return false;
    }
    Expression time = call.arguments().get(1);
    if (call.name().equals("date_trunc")) {
      return call.arguments().size() == 2 && lacksTimeZone(time);
    }
    Literal.LiteralType originType =
        Literal.parseLiteral(call.arguments().get(2)).orElseThrow().type();
    // A nested call is not planned again, which would take exponential time.
    return FunctionCall.parseCall(time).isEmpty()
        ? originType == Literal.LiteralType.TIMESTAMP
            && getType(planValue(time)).equals(ColumnType.DATE)
        : originType != Literal.LiteralType.TIMESTAMPTZ && lacksTimeZone(time);
  }

  /** Returns false for a column of the log's key, and for its time buckets. */
  boolean isNullable(QueryExpression value) {
    return value.getOperator() == QueryExpression.Operator.COLUMN
        ? !logSchema.key().contains(logSchema.getColumn(value.getColumnIndex()).name())
        : isNullable(value.getOperands(0));
  }

  void checkQualifier(Table table) {
    if (!Identifiers.parseName(table.toString()).equals(tableName)) {
      throw QueryErrors.createError("unknown table %s; expected %s", table, tableName);
    }
  }

  List<String> listColumnNames() {
    return logSchema.columns().stream().map(column -> column.name()).toList();
  }

  private QueryExpression planColumn(String identifier) {
    int index = Identifiers.findIndex(identifier, listColumnNames());
    if (index < 0) {
      String name = Identifiers.parseName(identifier);
      throw QueryErrors.createError(
          "%s", Suggestions.describeUnknown("column", name, listColumnNames()));
    }
    return QueryExpression.newBuilder().setColumnIndex(index).build();
  }

  private QueryExpression planCall(FunctionCall call) {
    if (call.findAggregate() != QueryColumn.Aggregate.NONE) {
      throw QueryErrors.createError(
          "the aggregate %s must be a whole column of SELECT", call.name());
    }
    QueryExpression.Builder bucket =
        call.name().equals("date_trunc")
            ? TimeBuckets.planTruncation(call)
            : TimeBuckets.planBin(call, /* dropsOffset= */ false);
    QueryErrors.refuseFeature(call.filter() != null, "FILTER on " + call.name());
    QueryExpression time = planValue(call.arguments().get(1));
    if (!getType(time).isTemporal()) {
      throw QueryErrors.createError(
          "%s has type %s; %s needs a timestamp or a date",
          QueryErrors.quoteSql(call.arguments().get(1)), getType(time), call.name());
    }
    if (call.name().equals("date_bin") && lacksTimeZone(call.arguments().get(1))) {
      bucket = TimeBuckets.planBin(call, /* dropsOffset= */ true);
    }
    return bucket.addOperands(time).build();
  }

  private static String describeKind(Expression expression) {
    return switch (expression) {
      case Expression _ when Literal.parseLiteral(expression).isPresent() -> "the constant";
      case BinaryExpression binary -> "the operator " + binary.getStringExpression() + " in";
      case CastExpression _ -> "the cast";
      default -> "the expression";
    };
  }
}
