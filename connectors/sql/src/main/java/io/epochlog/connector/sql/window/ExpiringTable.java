package io.epochlog.connector.sql.window;

import static java.util.stream.Collectors.joining;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.ColumnNames;
import io.epochlog.connector.sql.TableName;
import java.util.List;

/**
 * The target table of a sink with windows or expiry. The table of its horizon has one row.
 *
 * @param name with its schema
 */
public record ExpiringTable(TableName name, List<ColumnMapping> keyColumns, ColumnNames names) {
  /** The length of the longest suffix that a derived name has. */
  public static final int SUFFIX_LENGTH = "_windows".length();

  public TableName getHorizonTable() {
    return deriveName("_horizon");
  }

  /** Returns the name of the function or view that reads windows. */
  public TableName getReaderName() {
    return deriveName("_windows");
  }

  /** Returns the quoted name of {@code column} in that reader's result. */
  public String formatResultName(BucketColumn column) {
    return TableName.quoteIdentifier(names.getTargetName(column.column()));
  }

  /** Returns the rows (name, size, resolution, horizon_offset) of a VALUES list. */
  public static String formatWindows(WindowLayout layout) {
    return layout.windows().stream()
        .map(
            window ->
                "('%s', %d, %d, %d)"
                    .formatted(
                        window.name().replace("'", "''"),
                        window.size(),
                        window.resolution(),
                        window.horizonOffset()))
        .collect(joining(", "));
  }

  TableName deriveName(String suffix) {
    return new TableName(name.schema(), name.name() + suffix);
  }
}
