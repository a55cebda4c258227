package io.epochlog.connector.flink;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes, from a row's key columns alone, the hash code that a usual kind of key selector returns
 * for the row's record.
 */
interface HashCodeFormula {
  /** Up to this key width, every order, subset and conversion of the columns has a formula. */
  int MAX_PERMUTED_COLUMN_COUNT = 3;

  int computeHashCode(RowBatch rows, int row);

  /** Returns whether it also matches a selector whose time zone equals UTC only in winter. */
  boolean hasLocalTime();

  /**
   * Flink state holds indexes into this list, and its size if it exceeds {@link
   * #listBasicFormulas}. So a change needs a new name for that state.
   */
  static List<HashCodeFormula> listFormulas(Schema schema) {
    List<HashCodeFormula> formulas = new ArrayList<>(listBasicFormulas(schema));
    for (Conversion time :
        List.of(Conversion.LOCAL_DATE_TIME, Conversion.MILLISECONDS, Conversion.SECONDS)) {
      formulas.addAll(createFormulas(schema, time));
    }
    return formulas;
  }

  /** Returns the start of {@link #listFormulas}, which is all that earlier releases have. */
  static List<HashCodeFormula> listBasicFormulas(Schema schema) {
    return createFormulas(schema, null);
  }

  /**
   * With {@code time}, returns only the formulas that have timestamps, and converts them all so.
   */
  private static List<HashCodeFormula> createFormulas(Schema schema, @Nullable Conversion time) {
    List<HashCodeFormula> formulas = new ArrayList<>();
    IntPredicate isConverted =
        column ->
            time != null && schema.getColumn(column).type().kind() == ColumnType.Kind.TIMESTAMP;
    for (List<Integer> columns : listColumnOrders(Ints.asList(schema.getKeyIndexes()))) {
      if (time != null && columns.stream().noneMatch(isConverted::test)) {
        continue;
      }
      List<List<Field>> alternatives = new ArrayList<>();
      for (int column : columns) {
        List<Conversion> conversions =
            isConverted.test(column)
                ? List.of(requireNonNull(time))
                : listConversions(schema.getColumn(column).type().kind());
        alternatives.add(
            conversions.stream()
                .limit(columns.size() > MAX_PERMUTED_COLUMN_COUNT ? 1 : Long.MAX_VALUE)
                .map(conversion -> new Field(column, conversion))
                .toList());
      }
      for (List<Field> fields : Lists.cartesianProduct(alternatives)) {
        // A single value, a tuple or a record; then a list or Objects.hash; then generated methods.
        for (int seed : new int[] {0, 1, 7, 17}) {
          formulas.add(new Polynomial(List.copyOf(fields), seed, 31, 0));
        }
        formulas.add(new Polynomial(List.copyOf(fields), 1, 59, 0)); // Lombok
        formulas.add(new Polynomial(List.copyOf(fields), 17, 37, 0)); // Commons Lang
        formulas.add(new Polynomial(List.copyOf(fields), 1, 31, 31)); // Flink's Row
      }
      for (String separator :
          columns.size() == 1
              ? List.of("")
              : List.of("", "|", ":", "-", "_", "/", ",", ";", ".", "#", " ", "::")) {
        JoinedText text = new JoinedText(columns, separator);
        formulas.add(time == null ? text : new JoinedTimeText(text, time));
      }
    }
    return formulas;
  }

  private static List<List<Integer>> listColumnOrders(List<Integer> keyColumns) {
    if (keyColumns.size() > MAX_PERMUTED_COLUMN_COUNT) {
      return Stream.of(keyColumns, keyColumns.stream().sorted().toList()).distinct().toList();
    }
    return Sets.powerSet(new TreeSet<>(keyColumns)).stream()
        .filter(subset -> !subset.isEmpty())
        .flatMap(subset -> Collections2.orderedPermutations(subset).stream())
        .toList();
  }

  private static List<Conversion> listConversions(ColumnType.Kind kind) {
    return switch (kind) {
      case INT8, INT16, INT32 -> List.of(Conversion.INTEGER, Conversion.LONG);
      case INT64 -> List.of(Conversion.LONG, Conversion.INTEGER);
      case DATE -> List.of(Conversion.OBJECT, Conversion.INTEGER);
      case TIMESTAMP -> List.of(Conversion.OBJECT, Conversion.LONG, Conversion.MILLISECONDS);
      case STRING -> List.of(Conversion.OBJECT, Conversion.PARSED_LONG, Conversion.PARSED_UUID);
      default -> List.of(Conversion.OBJECT);
    };
  }

  /** Returns equal objects for equal keys, which include zero and negative zero. */
  private static Object getValue(ColumnVector column, int row) {
    return switch (column.getDefinition().type().kind()) {
      case FLOAT32 -> column.getFloat(row) + 0.0f;
      case FLOAT64 -> column.getDouble(row) + 0.0;
      case BYTES -> new String(column.getBytes(row), StandardCharsets.UTF_8);
      default -> requireNonNull(column.getObject(row));
    };
  }

  private static Object convertValue(ColumnVector column, int row, Conversion time) {
    if (column.getDefinition().type().kind() != ColumnType.Kind.TIMESTAMP) {
      return getValue(column, row);
    }
    return switch (time) {
      case LOCAL_DATE_TIME ->
          LocalDateTime.ofInstant((Instant) getValue(column, row), ZoneOffset.UTC);
      case MILLISECONDS -> Math.floorDiv(column.getLong(row), 1000);
      case SECONDS -> Math.floorDiv(column.getLong(row), 1_000_000);
      default -> getValue(column, row);
    };
  }

  /** The Java type that a selector has for a column's value. */
  enum Conversion {
    OBJECT,
    INTEGER,
    LONG,
    MILLISECONDS,
    /** The number that the digits of a string form. */
    PARSED_LONG,
    PARSED_UUID,
    /** In UTC. */
    LOCAL_DATE_TIME,
    SECONDS
  }

  /** One value of a selector's result. */
  record Field(int columnIndex, Conversion conversion) {
    int computeHashCode(RowBatch rows, int row) {
      ColumnVector column = rows.getColumn(columnIndex);
      return switch (conversion) {
        case OBJECT -> getValue(column, row).hashCode();
        case INTEGER -> (int) column.getLong(row);
        case LONG -> Long.hashCode(column.getLong(row));
        case MILLISECONDS -> Long.hashCode(column.getLong(row) / 1000);
        case LOCAL_DATE_TIME, SECONDS -> convertValue(column, row, conversion).hashCode();
        case PARSED_LONG -> Long.hashCode(parseDigits(column.getBytes(row)));
        case PARSED_UUID -> hashUuidText(column.getBytes(row));
      };
    }

    /** The hash code of a UUID is the exclusive or of its four groups of eight digits. */
    private static int hashUuidText(byte[] text) {
      int hashCode = 0;
      for (byte character : text) {
        if (character != '-') {
          hashCode = Integer.rotateLeft(hashCode, 4) ^ Character.digit(character, 16);
        }
      }
      return hashCode;
    }

    private static long parseDigits(byte[] text) {
      long number = 0;
      for (byte character : text) {
        if (character >= '0' && character <= '9') {
          number = 10 * number + (character - '0');
        }
      }
      return text.length > 0 && text[0] == '-' ? -number : number;
    }
  }

  /** A selector that returns one value, or an object with several. */
  record Polynomial(List<Field> fields, int seed, int multiplier, int addend)
      implements HashCodeFormula {
    @Override
    public int computeHashCode(RowBatch rows, int row) {
      int hashCode = seed;
      for (int index = 0; index < fields.size(); index++) {
        hashCode = multiplier * hashCode + addend + fields.get(index).computeHashCode(rows, row);
      }
      return hashCode;
    }

    @Override
    public boolean hasLocalTime() {
      return fields.stream().anyMatch(field -> field.conversion() == Conversion.LOCAL_DATE_TIME);
    }
  }

  /** A selector that formats the values as one string. */
  record JoinedText(List<Integer> columnIndexes, String separator) implements HashCodeFormula {
    @Override
    public int computeHashCode(RowBatch rows, int row) {
      return hashText(rows, row, Conversion.OBJECT);
    }

    @Override
    public boolean hasLocalTime() {
      return false;
    }

    int hashText(RowBatch rows, int row, Conversion time) {
      StringJoiner text = new StringJoiner(separator);
      for (int columnIndex : columnIndexes) {
        text.add(convertValue(rows.getColumn(columnIndex), row, time).toString());
      }
      return text.toString().hashCode();
    }
  }

  /** A joined string whose timestamps have another form than that of {@link Instant}. */
  record JoinedTimeText(JoinedText text, Conversion time) implements HashCodeFormula {
    @Override
    public int computeHashCode(RowBatch rows, int row) {
      return text.hashText(rows, row, time);
    }

    @Override
    public boolean hasLocalTime() {
      return time == Conversion.LOCAL_DATE_TIME;
    }
  }
}
