package io.epochlog.connector.postgres;

import static java.util.stream.Collectors.joining;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Checks, at the claim and in every transaction, that the sink's tables keep what is committed to
 * them, and tells the writers what the target table may do to their rows.
 */
final class TableGuard {
  /** Permissive policies combine with OR, and restrictive ones with AND. Role 0 is PUBLIC. */
  private static final String SEES_ALL_ROWS_SQL =
      """
      SELECT bool_or(polpermissive AND is_true) AND bool_and(polpermissive OR is_true) FROM (
        SELECT polpermissive, pg_get_expr(polqual, polrelid) = 'true' AS is_true FROM pg_policy
        WHERE polrelid = to_regclass(?) AND polcmd IN ('r', '*') AND polqual IS NOT NULL AND EXISTS (
          SELECT FROM unnest(polroles) id WHERE CASE WHEN id = 0 THEN true ELSE pg_has_role(id, 'USAGE') END)
        ) policy
      """;

  private final Connection connection;
  private final SinkTables tables;
  private final WriteMode mode;
  private final List<TableName> writtenTables = new ArrayList<>();

  /** Empty while no table has a property that matters. */
  private List<Relation> relations = List.of();

  TableGuard(Connection connection, SinkTables tables, WriteMode mode) {
    this.connection = connection;
    this.tables = tables;
    this.mode = mode;
    writtenTables.addAll(List.of(tables.target(), tables.progress()));
    if (tables.deadLetters() != null) {
      writtenTables.add(tables.deadLetters());
    }
  }

  /** Returns the tables that a transaction locks, so that their definitions do not change. */
  List<TableName> getWrittenTables() {
    return writtenTables;
  }

  void addKeyTable() {
    writtenTables.add(tables.getKeyTable());
  }

  /** Returns a query, far cheaper than that of all relations, for {@link #verifyTransaction}. */
  String buildPlainTablesQuery() {
    return """
        SELECT bool_and(relkind = 'r' AND relpersistence = 'p'
          AND NOT (relhassubclass OR relhastriggers OR relhasrules OR relrowsecurity))
        FROM pg_class WHERE oid IN (%s)
        """
        .formatted(
            writtenTables.stream()
                .map(table -> "(SELECT " + TransactionPrologue.buildRegclass(table) + ")")
                .collect(joining(", ")));
  }

  /** Throws {@code REJECTED} if a table is unsuitable, or may have lost committed rows. */
  void verifyClaim() throws SQLException, SinkException {
    List<TableName> names = new ArrayList<>(writtenTables);
    names.add(tables.getKeyTable());
    relations = Relation.readRelations(connection, names);
    Optional<String> problem =
        new CrashMarker(connection, tables).detectLoss(relations).or(this::findProblem);
    if (problem.isPresent()) {
      throw new SinkException(SinkException.Kind.REJECTED, problem.get(), null);
    }
  }

  /**
   * Checks the locked tables. An error makes the sink task claim again at once.
   *
   * @param areTablesPlain the result of {@link #buildPlainTablesQuery}
   */
  void verifyTransaction(boolean areTablesPlain) throws SQLException {
    relations = areTablesPlain ? List.of() : Relation.readRelations(connection, writtenTables);
    Optional<String> problem = findProblem();
    if (problem.isPresent()) {
      throw new SQLTransientException(problem.get());
    }
  }

  /** The transaction's locks do not prevent ATTACH PARTITION or a new child table. */
  void verifyBeforeCommit() throws SQLException {
    if (matchesTarget(
        relation -> relation.kind() == Relation.PARTITIONED_TABLE || !relation.isRoot())) {
      verifyTransaction(/* areTablesPlain= */ false);
    }
  }

  /** Returns whether a statement may succeed without applying all of its rows. */
  boolean maySkipRows() {
    return hasChildTables()
        || matchesTarget(
            relation ->
                relation.hasSkippingTrigger() || relation.hasRules() || relation.hasRowSecurity());
  }

  /** Returns whether row security may hide a row of the target from the role's queries. */
  boolean mayHideRows() throws SQLException {
    return matchesTarget(relation -> relation.isRoot() && relation.hasRowSecurity())
        && !Statements.queryRows(
                connection, SEES_ALL_ROWS_SQL, row -> row.getBoolean(1), tables.target().toString())
            .getFirst();
  }

  /** Returns whether tables inherit from the target without being its partitions. */
  boolean hasChildTables() {
    return matchesTarget(
            relation -> relation.isRoot() && relation.kind() == Relation.ORDINARY_TABLE)
        && matchesTarget(relation -> !relation.isRoot());
  }

  /** Returns whether the target is one table, whose writes no trigger, rule or policy sees. */
  boolean isPlainTable() {
    return !maySkipRows()
        && !matchesTarget(relation -> relation.hasTriggers() || !relation.isRoot());
  }

  private boolean matchesTarget(Predicate<Relation> condition) {
    return relations.stream().filter(Relation::isTarget).anyMatch(condition);
  }

  private Optional<String> findProblem() {
    return relations.stream().map(this::findProblem).flatMap(Optional::stream).findFirst();
  }

  private Optional<String> findProblem(Relation relation) {
    if (relation.isUnlogged()) {
      return Optional.of(
          ("table %1$s is unlogged, so a crash or failover would empty it; check that it still has"
                  + " its rows, and run: ALTER TABLE %1$s SET LOGGED")
              .formatted(relation.name()));
    }
    if (relation.kind() == Relation.FOREIGN_TABLE) {
      return Optional.of(
          "the foreign table %s does not commit atomically with the sink's progress; write to its own database"
              .formatted(relation.name()));
    }
    if (!relation.isTarget() || !relation.isRoot()) {
      return Optional.empty();
    }
    if (relation.insertRule() != null) {
      return Optional.of(
          ("COPY and ON CONFLICT cannot apply the ON INSERT rule %1$s of %2$s; put its action in a"
                  + " trigger, and run: DROP RULE %1$s ON %2$s")
              .formatted(relation.insertRule(), relation.name()));
    }
    if (relation.kind() == Relation.VIEW && mode != WriteMode.APPEND) {
      return Optional.of(
          "%s is a view, which can hide rows from an update or a delete; set table to its base table"
              .formatted(relation.name()));
    }
    return Optional.empty();
  }
}
