package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;
import static io.epochlog.jobs.query.QueryErrors.quoteSql;

import com.google.common.base.Preconditions;
import io.epochlog.client.query.TextInput;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.Expression;

/** Plans constants, casts, and the conversions that PostgreSQL adds by itself. */
final class Conversions {
  private static final Pattern DECIMAL_PATTERN =
      Pattern.compile("(?:numeric|decimal) ?\\((\\d{1,2})(?:, ?(\\d{1,2}))?\\)");

  private Conversions() {}

  static Value planLiteral(Literal literal) {
    SqlType type =
        switch (literal.type()) {
          case NULL, UNTYPED -> SqlType.UNKNOWN;
          case NUMBER -> selectNumberType(literal.text());
          case BOOLEAN -> SqlType.BOOLEAN;
          case TEXT -> SqlType.STRING;
          case BYTEA -> SqlType.BYTES;
          case UUID -> SqlType.UUID;
          case DATE -> SqlType.DATE;
          case TIMESTAMP -> SqlType.LOCAL_TIMESTAMP;
          case TIMESTAMPTZ -> SqlType.TIMESTAMP;
        };
    return type == SqlType.UNKNOWN
        ? new Value(parseLiteral(literal, SqlType.STRING).expression(), type, Digits.NONE, literal)
        : parseLiteral(literal, type);
  }

  /** Returns a constant of a type whose values are longs. */
  static Value createConstant(long value, SqlType type) {
    return Value.createCall(
        QueryExpression.newBuilder().setOperator(Operator.LITERAL).setNumber(Long.toString(value)),
        type,
        List.of());
  }

  static Value planCast(Value value, String typeName) {
    String name = typeName.toLowerCase(Locale.ROOT);
    Matcher decimal = DECIMAL_PATTERN.matcher(name);
    if (!decimal.matches()) {
      return castValue(value, parseType(name));
    }
    int precision = Integer.parseInt(decimal.group(1));
    int scale = decimal.group(2) == null ? 0 : Integer.parseInt(decimal.group(2));
    if (precision < 1 || precision > ColumnType.MAX_DECIMAL_PRECISION || scale > precision) {
      throw QueryErrors.createUnsupportedError(name, "a precision of 1 to 38, and no larger scale");
    }
    return castToDecimal(
        value.type().isExact() ? value : castValue(value, SqlType.NUMERIC),
        ColumnType.createDecimal(precision, scale));
  }

  static Value castValue(Value value, SqlType target) {
    SqlType source = value.type();
    if (value.literal() != null) {
      return parseLiteral(value.literal(), target);
    }
    if (source == target
        || (source.isTemporal() && source.getPlanName().equals(target.getPlanName()))) {
      return value.withType(target);
    }
    Set<SqlType> pair = Set.of(source, target);
    boolean isSupported =
        (source.isNumber() && target.isNumber())
            || (source.isTemporal() && target.isTemporal())
            || pair.equals(Set.of(SqlType.BOOLEAN, SqlType.INT32))
            || (pair.contains(SqlType.STRING) && convertsText(source, target));
    if (!isSupported) {
      throw createError("a cast of %s to %s is not supported", source, target);
    }
    Value cast = Value.createCall(Operator.CAST, target, value);
    return source.isExact() && target == SqlType.NUMERIC ? cast.withDigits(value.digits()) : cast;
  }

  /** Gives an untyped constant {@code type}, and leaves any other value as it is. */
  static Value resolveUnknown(Value value, SqlType type) {
    return value.literal() == null
        ? value
        : castValue(value, type == SqlType.UNKNOWN ? SqlType.STRING : type);
  }

  /** Returns the type of CASE or of the {@code function} that returns one of {@code values}. */
  static SqlType findCommonType(List<Value> values, String function) {
    SqlType common = SqlType.UNKNOWN;
    for (Value value : values) {
      SqlType previous = common;
      common =
          previous
              .findCommonType(value.type())
              .orElseThrow(
                  () ->
                      createError(
                          "%s cannot mix the types %s and %s", function, previous, value.type()));
    }
    return common == SqlType.UNKNOWN ? SqlType.STRING : common;
  }

  /** Returns {@code value} with a type that an output column can have. */
  static Value convertForOutput(Value value, Expression source) {
    if (value.hasColumnType()) {
      return resolveUnknown(value, SqlType.STRING);
    }
    if (value.type() == SqlType.INTERVAL) {
      throw createError(
          "%s is an interval, which no sink stores; use extract(epoch FROM ...)", quoteSql(source));
    }
    Digits digits = value.digits();
    if (digits.scale() > ColumnType.MAX_DECIMAL_PRECISION) {
      throw createError(
          "%s has no fixed number of digits after the point; use round(..., 2), or cast it to numeric(p, s) or double precision",
          quoteSql(source));
    }
    int precision =
        Math.clamp(digits.integerCount() + digits.scale(), 1, ColumnType.MAX_DECIMAL_PRECISION);
    return castToDecimal(value, ColumnType.createDecimal(precision, digits.scale()));
  }

  /** Like {@link #convertForOutput}, but a number that fits no decimal is summed as its text. */
  static Value convertForSum(Value value, Expression source) {
    return value.hasColumnType() || value.digits().fitsDecimal()
        ? convertForOutput(value, source)
        : castValue(value, SqlType.STRING);
  }

  /** The text of a float or a timestamp depends on PostgreSQL's settings and version. */
  private static boolean convertsText(SqlType source, SqlType target) {
    return source == SqlType.STRING
        ? target.isNumber() || Set.of(SqlType.BOOLEAN, SqlType.UUID, SqlType.BYTES).contains(target)
        : source.isExact()
            || Set.of(SqlType.BOOLEAN, SqlType.UUID, SqlType.DATE, SqlType.JSON).contains(source);
  }

  private static Value castToDecimal(Value value, ColumnType type) {
    return Value.createTyped(
        QueryExpression.newBuilder()
            .setOperator(Operator.CAST)
            .addOperands(value.expression())
            .setType(type.toString())
            .build(),
        type);
  }

  private static SqlType parseType(String name) {
    return switch (name) {
      case "smallint", "int2" -> SqlType.INT16;
      case "integer", "int", "int4" -> SqlType.INT32;
      case "bigint", "int8" -> SqlType.INT64;
      case "numeric", "decimal" -> SqlType.NUMERIC;
      case "real", "float4" -> SqlType.FLOAT32;
      case "double precision", "float8", "float" -> SqlType.FLOAT64;
      case "boolean", "bool" -> SqlType.BOOLEAN;
      case "text", "varchar", "character varying" -> SqlType.STRING;
      case "bytea" -> SqlType.BYTES;
      case "uuid" -> SqlType.UUID;
      case "date" -> SqlType.DATE;
      case "timestamp", "timestamp without time zone" -> SqlType.LOCAL_TIMESTAMP;
      case "timestamptz", "timestamp with time zone" -> SqlType.TIMESTAMP;
      default ->
          throw createError(
              "a cast to %s is not supported; expected smallint, integer, bigint, numeric, real, double precision, boolean, text, bytea, uuid, date, timestamp or timestamptz",
              quoteSql(name));
    };
  }

  private static SqlType selectNumberType(String text) {
    int bitCount =
        text.matches("[+-]?\\d{1,100}")
            ? new BigDecimal(text).toBigInteger().bitLength()
            : Long.SIZE;
    if (bitCount >= Long.SIZE) {
      return SqlType.NUMERIC;
    }
    return bitCount < Integer.SIZE ? SqlType.INT32 : SqlType.INT64;
  }

  private static Value parseLiteral(Literal literal, SqlType type) {
    QueryExpression.Builder constant = QueryExpression.newBuilder();
    try {
      if (!literal.isNull()) {
        setConstant(constant, literal, type);
      }
    } catch (IllegalArgumentException _) {
      throw createError("the constant %s is no value of type %s", quoteSql(literal.text()), type);
    }
    Value value = Value.createCall(constant.setOperator(Operator.LITERAL), type, List.of());
    return value.withDigits(value.findNumber().map(Digits::countDigits).orElse(Digits.NONE));
  }

  private static void setConstant(QueryExpression.Builder constant, Literal literal, SqlType type) {
    String text = literal.text();
    switch (type) {
      case INT16, INT32, INT64 -> {
        long value = TextInput.parseInteger(text);
        Preconditions.checkArgument(
            type == SqlType.INT64
                || value == (type == SqlType.INT32 ? (int) value : (short) value));
        constant.setNumber(Long.toString(value));
      }
      case NUMERIC -> constant.setNumber(TextInput.parseNumber(text).toPlainString());
      case FLOAT32, FLOAT64 ->
          constant.setFloatNumber(TextInput.parseFloat(text, type == SqlType.FLOAT32));
      case INTERVAL ->
          constant.setNumber(Long.toString(Interval.parseText(text, text).requireMicros()));
      case DATE -> {
        String micros = literal.convertConstant(ColumnType.DATE, false).getNumber();
        constant.setNumber(Long.toString(TimeUnit.MICROSECONDS.toDays(Long.parseLong(micros))));
      }
      case JSON -> throw createError("a constant of type json is not supported");
      default ->
          constant.mergeFrom(
              (type == SqlType.LOCAL_TIMESTAMP ? literal.withoutTimeZone() : literal)
                  .convertConstant(ColumnType.parse(type.getPlanName()), false));
    }
  }
}
