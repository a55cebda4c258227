package io.epochlog.jobs.query;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import io.epochlog.client.query.TextInput;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.rpc.proto.QueryExpression;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.DateTimeLiteralExpression;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;

/** A constant as the query spells it. A quoted one gets its type from its context. */
record Literal(LiteralType type, String text) {
  enum LiteralType {
    NULL,
    /** A quoted constant without a type. */
    UNTYPED,
    NUMBER,
    BOOLEAN,
    TEXT,
    BYTEA,
    UUID,
    DATE,
    TIMESTAMP,
    TIMESTAMPTZ
  }

  private static final Pattern TIME_PATTERN =
      Pattern.compile(
          "(\\d{4}-\\d\\d-\\d\\d)(?:[ T](\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,6})?)?))?"
              + " ?(?:Z|UTC|([+-]\\d\\d?(?::?\\d\\d)?))?");

  /** Returns nothing if {@code expression} is no constant. */
  static Optional<Literal> parseLiteral(Expression expression) {
    Expression inner = SelectParser.removeParentheses(expression);
    return switch (inner) {
      case NullValue _ -> Optional.of(new Literal(LiteralType.NULL, "NULL"));
      case LongValue _, DoubleValue _ ->
          Optional.of(new Literal(LiteralType.NUMBER, inner.toString()));
      case BooleanValue _ -> Optional.of(new Literal(LiteralType.BOOLEAN, inner.toString()));
      case SignedExpression signed when signed.getSign() != '~' ->
          parseLiteral(signed.getExpression())
              .filter(literal -> literal.type == LiteralType.NUMBER)
              .map(literal -> literal.applySign(signed.getSign()));
      case StringValue string when string.toString().startsWith("'") ->
          Optional.of(new Literal(LiteralType.UNTYPED, string.getValue().replace("''", "'")));
      case DateTimeLiteralExpression time ->
          findType(time.getType().name())
              .map(type -> new Literal(type, time.getValue().replace("'", "")));
      case CastExpression cast when ValuePlanner.isPlainCast(cast) ->
          parseLiteral(cast.getLeftExpression())
              .filter(literal -> literal.type == LiteralType.UNTYPED)
              .flatMap(
                  literal ->
                      findType(cast.getColDataType().toString())
                          .map(type -> new Literal(type, literal.text)));
      default -> Optional.empty();
    };
  }

  boolean isTimestamp() {
    return type == LiteralType.TIMESTAMP || type == LiteralType.TIMESTAMPTZ;
  }

  /** Returns this constant as PostgreSQL types it beside a timestamp without time zone. */
  Literal withoutTimeZone() {
    return type == LiteralType.UNTYPED ? new Literal(LiteralType.TIMESTAMP, text) : this;
  }

  boolean isNumber() {
    return type == LiteralType.NUMBER;
  }

  boolean isNull() {
    return type == LiteralType.NULL;
  }

  /**
   * Returns the constant for a comparison with a value of {@code valueType}.
   *
   * @param isInList whether it is one of several in IN, where PostgreSQL rounds numbers to float32
   */
  QueryExpression convertConstant(ColumnType valueType, boolean isInList) {
    QueryExpression.Builder constant =
        QueryExpression.newBuilder().setOperator(QueryExpression.Operator.CONSTANT);
    if (isNull()) {
      return constant.build();
    }
    try {
      Preconditions.checkArgument(isComparable(valueType));
      return (switch (valueType.kind()) {
            case BOOLEAN -> constant.setNumber(TextInput.parseBoolean(text) ? "1" : "0");
            case INT8, INT16, INT32, INT64, DECIMAL ->
                constant.setNumber(TextInput.parseNumber(text).stripTrailingZeros().toString());
            case FLOAT32 ->
                constant.setFloatNumber(parseFloat(isInList || type == LiteralType.UNTYPED));
            case FLOAT64 -> constant.setFloatNumber(parseFloat(false));
            case STRING, JSON -> constant.setBinary(ByteString.copyFromUtf8(text));
            case BYTES -> constant.setBinary(ByteString.copyFrom(TextInput.parseBytes(text)));
            case UUID -> constant.setBinary(ByteString.copyFrom(TextInput.parseUuid(text)));
            case DATE, TIMESTAMP -> constant.setNumber(Long.toString(parseMicros(valueType)));
          })
          .build();
    } catch (IllegalArgumentException | DateTimeException _) {
      throw QueryErrors.createError(
          "the constant %s is no value of type %s", QueryErrors.quoteSql(text), valueType);
    }
  }

  private static Optional<LiteralType> findType(String name) {
    return Optional.ofNullable(
        switch (name.toLowerCase(Locale.ROOT)) {
          case "text", "varchar" -> LiteralType.TEXT;
          case "bytea" -> LiteralType.BYTEA;
          case "uuid" -> LiteralType.UUID;
          case "date" -> LiteralType.DATE;
          case "timestamp", "timestamp without time zone" -> LiteralType.TIMESTAMP;
          case "timestamptz", "timestamp with time zone" -> LiteralType.TIMESTAMPTZ;
          default -> null;
        });
  }

  private boolean isComparable(ColumnType valueType) {
    return switch (type) {
      case NULL, UNTYPED -> true;
      case NUMBER -> valueType.isNumber();
      case BOOLEAN -> valueType.kind() == Kind.BOOLEAN;
      case TEXT -> valueType.kind() == Kind.STRING;
      case BYTEA -> valueType.kind() == Kind.BYTES;
      case UUID -> valueType.kind() == Kind.UUID;
      case DATE, TIMESTAMP, TIMESTAMPTZ -> valueType.isTemporal();
    };
  }

  /** Returns a constant's text in lower case, or an empty string for another expression. */
  static String readText(Expression expression) {
    return parseLiteral(expression).map(Literal::text).orElse("").strip().toLowerCase(Locale.ROOT);
  }

  private Literal applySign(char sign) {
    boolean isNegative = text.startsWith("-") != (sign == '-');
    return new Literal(type, (isNegative ? "-" : "") + text.replaceFirst("^-", ""));
  }

  /** A comparison does not tell the two zeros apart. */
  private double parseFloat(boolean roundsToFloat32) {
    return TextInput.parseFloat(text, roundsToFloat32) + 0.0;
  }

  /**
   * As in PostgreSQL, a date drops the time, and a timestamp without time zone drops the offset.
   */
  private long parseMicros(ColumnType valueType) {
    Matcher parts = TIME_PATTERN.matcher(text.strip().toUpperCase(Locale.ROOT));
    Preconditions.checkArgument(parts.matches());
    boolean isDate =
        type == LiteralType.DATE || (type == LiteralType.UNTYPED && valueType.kind() == Kind.DATE);
    LocalTime time =
        isDate || parts.group(2) == null ? LocalTime.MIDNIGHT : LocalTime.parse(parts.group(2));
    ZoneOffset offset =
        isDate || type == LiteralType.TIMESTAMP || parts.group(3) == null
            ? ZoneOffset.UTC
            : ZoneOffset.of(parts.group(3));
    return ChronoUnit.MICROS.between(
        Instant.EPOCH, LocalDate.parse(parts.group(1)).atTime(time).toInstant(offset));
  }
}
