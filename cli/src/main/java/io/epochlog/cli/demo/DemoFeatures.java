package io.epochlog.cli.demo;

import io.epochlog.cli.common.TextTable;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.jobs.common.CommandException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** The demo's feature table, which a second sink computes from the same log. */
record DemoFeatures(SinkDatabase database) {
  static final String TABLE = "card_features";
  static final String QUERY =
      "SELECT card_token, count(*) AS payment_count, sum(amount_cents) AS total_cents,\n"
          + "       max(amount_cents) AS largest_cents FROM log GROUP BY card_token";

  private static final String STORED_ROWS =
      "SELECT card_token, payment_count, CAST(total_cents AS INTEGER), largest_cents FROM " + TABLE;

  /** Throws unless the table equals SQLite's own result of the query over {@code eventTable}. */
  void verifyTable(String eventTable) throws SQLException {
    String sql =
        """
        WITH log AS (SELECT * FROM %1$s)
        SELECT (SELECT count(*) FROM (%2$s EXCEPT %3$s)), (SELECT count(*) FROM (%3$s EXCEPT %2$s))
        """
            .formatted(eventTable, QUERY, STORED_ROWS);
    try (Connection connection = database.openConnection(database.urls().getFirst());
        Statement statement = connection.createStatement();
        ResultSet counts = statement.executeQuery(sql)) {
      counts.next();
      if (counts.getLong(1) + counts.getLong(2) > 0) {
        throw new CommandException(
            "table %s lacks %d expected rows, and has %d others"
                .formatted(TABLE, counts.getLong(1), counts.getLong(2)));
      }
    }
  }

  TextTable readBusiestCards() throws SQLException {
    TextTable table =
        new TextTable().addRow("card_token", "payment_count", "total_cents", "largest_cents");
    try (Connection connection = database.openConnection(database.urls().getFirst());
        Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(STORED_ROWS + " ORDER BY 2 DESC LIMIT 3")) {
      while (row.next()) {
        table.addRow(row.getString(1), row.getLong(2), row.getLong(3), row.getLong(4));
      }
    }
    return table;
  }
}
