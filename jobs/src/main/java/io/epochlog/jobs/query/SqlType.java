package io.epochlog.jobs.query;

import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.QueryPlans;
import java.util.Optional;

/** PostgreSQL's type of a value. A number or a time converts implicitly to each later one. */
enum SqlType {
  /** NULL, or a quoted constant that takes its type from its context. */
  UNKNOWN("string"),
  INT16("int16"),
  INT32("int32"),
  INT64("int64"),
  NUMERIC(QueryPlans.NUMERIC_TYPE),
  FLOAT32("float32"),
  FLOAT64("float64"),
  DATE("date"),
  /** A timestamp without time zone, which a sink stores as that time in UTC. */
  LOCAL_TIMESTAMP("timestamp"),
  TIMESTAMP("timestamp"),
  /** Microseconds. */
  INTERVAL("int64"),
  BOOLEAN("boolean"),
  STRING("string"),
  BYTES("bytes"),
  UUID("uuid"),
  JSON("json");

  private final String planName;

  SqlType(String planName) {
    this.planName = planName;
  }

  static SqlType convertType(ColumnType type) {
    return switch (type.kind()) {
      case INT8 -> INT16;
      case DECIMAL -> NUMERIC;
      default -> valueOf(type.kind().name());
    };
  }

  /** Returns the {@code type} of a plan's expression. */
  String getPlanName() {
    return planName;
  }

  /** Returns PostgreSQL's name of a function's parameter type. */
  String getCastName() {
    return switch (this) {
      case INT32 -> "integer";
      case FLOAT64 -> "double precision";
      case STRING -> "text";
      case BYTES -> "bytea";
      default -> planName;
    };
  }

  boolean isInteger() {
    return this == INT16 || this == INT32 || this == INT64;
  }

  boolean isExact() {
    return isInteger() || this == NUMERIC;
  }

  boolean isFloat() {
    return this == FLOAT32 || this == FLOAT64;
  }

  boolean isNumber() {
    return isExact() || isFloat();
  }

  boolean isTemporal() {
    return this == DATE || this == LOCAL_TIMESTAMP || this == TIMESTAMP;
  }

  /** Returns the type to which both convert implicitly, if there is one. */
  Optional<SqlType> findCommonType(SqlType other) {
    boolean converts =
        this == other
            || this == UNKNOWN
            || other == UNKNOWN
            || (isNumber() && other.isNumber())
            || (isTemporal() && other.isTemporal());
    return converts ? Optional.of(compareTo(other) > 0 ? this : other) : Optional.empty();
  }

  @Override
  public String toString() {
    return this == INTERVAL ? "interval" : planName;
  }
}
