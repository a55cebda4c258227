package io.epochlog.connector.sql;

import com.google.common.collect.Iterables;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** JDBC shorthands. */
public final class Statements {
  private static final int BATCH_ROW_COUNT = 1024;

  private Statements() {}

  /** Executes SQL that has no parameters, and discards its results. */
  public static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  /** Executes one statement, and returns the number of rows that it changed. */
  public static int executeUpdate(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameters);
      return statement.executeUpdate();
    }
  }

  /** Executes a statement for each of {@code items}, and returns the number of changed rows. */
  public static <T> long executeBatch(
      Connection connection, String sql, Collection<T> items, ParameterBinder<T> binder)
      throws SQLException {
    long rowCount = 0;
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (List<T> batch : Iterables.partition(items, BATCH_ROW_COUNT)) {
        for (T item : batch) {
          binder.bindItem(statement, item);
          statement.addBatch();
        }
        rowCount += Arrays.stream(statement.executeBatch()).sum();
      }
    }
    return rowCount;
  }

  /** Passes each row of a query to {@code visitor}. Within a transaction it buffers few rows. */
  public static void visitRows(
      Connection connection, String sql, RowVisitor visitor, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameters);
      statement.setFetchSize(BATCH_ROW_COUNT);
      try (ResultSet results = statement.executeQuery()) {
        while (results.next()) {
          visitor.visitRow(results);
        }
      }
    }
  }

  /** Returns all rows of a query, each converted by {@code mapper}. */
  public static <T> List<T> queryRows(
      Connection connection, String sql, RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameters);
      return mapRows(statement.executeQuery(), mapper);
    }
  }

  /** Returns whether {@code query}, which has no parameters and no limit, has a result row. */
  public static boolean hasRow(Connection connection, String query) throws SQLException {
    return !queryRows(connection, query + " LIMIT 1", _ -> true).isEmpty();
  }

  /** Returns all rows of {@code results}, each converted by {@code mapper}, and closes it. */
  public static <T> List<T> mapRows(ResultSet results, RowMapper<T> mapper) throws SQLException {
    try (results) {
      List<T> rows = new ArrayList<>();
      while (results.next()) {
        rows.add(mapper.mapRow(results));
      }
      return rows;
    }
  }

  /** Binds {@code parameters} to the placeholders of {@code statement} in order. */
  public static void bindParameters(PreparedStatement statement, Object... parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
  }

  /** Sets the parameters of one execution of a statement. */
  public interface ParameterBinder<T> {
    /** Binds the values of {@code item}. */
    void bindItem(PreparedStatement statement, T item) throws SQLException;
  }

  /** Consumes the rows of a result set. */
  public interface RowVisitor {
    /** Reads the current row. */
    void visitRow(ResultSet results) throws SQLException;
  }

  /** Converts the current row of a result set. */
  public interface RowMapper<T> {
    /** Returns the value of the current row. */
    T mapRow(ResultSet results) throws SQLException;
  }
}
