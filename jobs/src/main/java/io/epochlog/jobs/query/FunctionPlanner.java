package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;
import static io.epochlog.jobs.query.QueryErrors.quoteSql;
import static io.epochlog.jobs.query.QueryErrors.refuseFeature;

import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import net.sf.jsqlparser.expression.Expression;

/** Plans the calls of functions that are no aggregates. */
record FunctionPlanner(ValuePlanner values) {
  static final List<String> NAMES =
      List.of(
          "abs",
          "ceil",
          "ceiling",
          "char_length",
          "coalesce",
          "date",
          "date_bin",
          "date_part",
          "date_trunc",
          "encode",
          "floor",
          "greatest",
          "least",
          "left",
          "length",
          "lower",
          "md5",
          "mod",
          "nullif",
          "right",
          "round",
          "sha256",
          "sqrt",
          "substr",
          "substring",
          "trunc",
          "upper");

  private static final int MAX_ROUNDED_SCALE = 100;

  Value planCall(FunctionCall call) {
    if (call.isAggregate()) {
      throw createError(
          "the aggregate %s must be a whole column of SELECT; apply other operations to its argument, or when you read it",
          call.name());
    }
    refuseFeature(call.filter() != null, "FILTER on " + call.name());
    refuseFeature(!call.order().isEmpty(), "ORDER BY in " + call.name());
    String name = call.name().toUpperCase(Locale.ROOT);
    return switch (call.name()) {
      case "date_trunc" -> new TimePlanner(values).planTruncation(call);
      case "date_bin" -> new TimePlanner(values).planBin(call);
      case "date" -> {
        call.requireArgumentCount(1, 1);
        yield Conversions.castValue(values.planValue(call.arguments().getFirst()), SqlType.DATE);
      }
      case "date_part" -> planDatePart(call);
      case "coalesce", "greatest", "least" -> {
        call.requireArgumentCount(1, Integer.MAX_VALUE);
        yield new ChoicePlanner(values).planSelection(Operator.valueOf(name), call.arguments());
      }
      case "nullif" -> {
        call.requireArgumentCount(2, 2);
        yield new ChoicePlanner(values)
            .planNullIf(call.arguments().get(0), call.arguments().get(1));
      }
      case "mod" -> {
        List<Value> operands = planArguments(call, SqlType.NUMERIC, SqlType.NUMERIC);
        yield OperatorPlanner.planArithmetic(Operator.MODULO, operands.get(0), operands.get(1))
            .orElseThrow();
      }
      case "abs" -> {
        Value number = planArguments(call, SqlType.FLOAT64).getFirst();
        yield Value.createCall(Operator.ABS, number.type(), number).withDigits(number.digits());
      }
      case "sqrt" -> {
        Value number = planArguments(call, SqlType.FLOAT64).getFirst();
        if (number.type() == SqlType.NUMERIC) {
          throw createError(
              "sqrt of a numeric is not supported; cast its argument to double precision");
        }
        yield Value.createCall(Operator.SQRT, SqlType.FLOAT64, number);
      }
      case "round", "trunc", "floor" -> planRounding(Operator.valueOf(name), call);
      case "ceil", "ceiling" -> planRounding(Operator.CEIL, call);
      default -> planTextCall(call);
    };
  }

  private Value planTextCall(FunctionCall call) {
    String name = call.name().toUpperCase(Locale.ROOT);
    return switch (call.name()) {
      case "lower", "upper" ->
          createTextCall(Operator.valueOf(name), planArguments(call, SqlType.STRING));
      case "left", "right" ->
          createTextCall(
              Operator.valueOf(name), planArguments(call, SqlType.STRING, SqlType.INT32));
      case "substr", "substring" ->
          createTextCall(
              Operator.SUBSTRING,
              call.arguments().size() == 2
                  ? planArguments(call, SqlType.STRING, SqlType.INT32)
                  : planArguments(call, SqlType.STRING, SqlType.INT32, SqlType.INT32));
      case "length", "char_length" ->
          Value.createCall(Operator.LENGTH, SqlType.INT32, planTextOrBytes(call));
      case "md5" ->
          createTextCall(Operator.ENCODE_HEX, List.of(createDigest("MD5", planTextOrBytes(call))));
      case "sha256" -> createDigest("SHA-256", planTextOrBytes(call));
      default -> {
        Value bytes = planArguments(call, SqlType.BYTES, SqlType.STRING).getFirst();
        if (!Literal.readText(call.arguments().get(1)).equals("hex")) {
          throw QueryErrors.createUnsupportedError(call.arguments().get(1), "'hex' in encode");
        }
        yield createTextCall(Operator.ENCODE_HEX, List.of(bytes));
      }
    };
  }

  /** PostgreSQL computes the seconds of date_part with floats, which extract avoids. */
  private Value planDatePart(FunctionCall call) {
    call.requireArgumentCount(2, 2);
    String field = Literal.readText(call.arguments().getFirst());
    if (field.matches("(milli)?seconds?")) {
      throw createError("date_part('%s') is not supported; use extract", field);
    }
    Value time = TimePlanner.widenDate(values.planValue(call.arguments().get(1)));
    return Conversions.castValue(TimePlanner.planExtract(field, time), SqlType.FLOAT64);
  }

  /** Without a scale, PostgreSQL rounds an integer as a float. */
  private Value planRounding(Operator operator, FunctionCall call) {
    boolean hasScale =
        call.arguments().size() == 2 && (operator == Operator.ROUND || operator == Operator.TRUNC);
    List<Value> operands =
        hasScale
            ? planArguments(call, SqlType.NUMERIC, SqlType.INT32)
            : planArguments(call, SqlType.FLOAT64);
    Value number = operands.getFirst();
    if (!hasScale && number.type() != SqlType.NUMERIC) {
      return Value.createCall(operator, SqlType.FLOAT64, number);
    }
    int scale =
        hasScale
            ? operands.get(1).findNumber().map(BigDecimal::intValue).orElse(Integer.MAX_VALUE)
            : 0;
    if (scale < -MAX_ROUNDED_SCALE || scale > MAX_ROUNDED_SCALE) {
      throw QueryErrors.createUnsupportedError(
          call.arguments().get(1), "a constant scale from -100 to 100 in " + call.name());
    }
    return Value.createCall(
            QueryExpression.newBuilder().setOperator(operator).setStride(scale),
            SqlType.NUMERIC,
            List.of(number))
        .withDigits(number.digits().addCarry(scale));
  }

  private Value planTextOrBytes(FunctionCall call) {
    call.requireArgumentCount(1, 1);
    Value value = values.planValue(call.arguments().getFirst());
    // PostgreSQL has sha256 only for bytea, so it reads the escapes of a constant.
    boolean isBytes =
        value.type() == SqlType.BYTES
            || (value.type() == SqlType.UNKNOWN && call.name().equals("sha256"));
    return planArguments(call, isBytes ? SqlType.BYTES : SqlType.STRING).getFirst();
  }

  /**
   * Each argument keeps its own type, which must convert implicitly to its element of {@code
   * types}.
   */
  private List<Value> planArguments(FunctionCall call, SqlType... types) {
    call.requireArgumentCount(types.length, types.length);
    List<Value> operands = new ArrayList<>();
    for (SqlType type : types) {
      Expression argument = call.arguments().get(operands.size());
      Value value = values.planValue(argument);
      // substring(text, '2') would match a regular expression.
      boolean isPattern =
          value.type() == SqlType.UNKNOWN
              && type == SqlType.INT32
              && call.name().equals("substring");
      if (isPattern || !value.type().findCommonType(type).equals(Optional.of(type))) {
        throw createError(
            "%s is not defined for %s, which has type %s; cast it to %s",
            call.name(), quoteSql(argument), value.type(), type.getCastName());
      }
      operands.add(Conversions.resolveUnknown(value, type));
    }
    return operands;
  }

  private static Value createTextCall(Operator operator, List<Value> operands) {
    return Value.createCall(
        QueryExpression.newBuilder().setOperator(operator), SqlType.STRING, operands);
  }

  private static Value createDigest(String algorithm, Value input) {
    return Value.createCall(
        QueryExpression.newBuilder().setOperator(Operator.DIGEST).setName(algorithm),
        SqlType.BYTES,
        List.of(input));
  }
}
