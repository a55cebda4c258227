package io.epochlog.connector.postgres.table;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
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
import java.util.Set;
import java.util.function.Predicate;

/**
 * Checks, at the claim and in every transaction, that the sink's tables keep what is committed to
 * them, and tells the writers what the target table may do to their rows.
 */
public final class TableGuard {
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

  private boolean hasWrittenDeadLetter;

  public TableGuard(Connection connection, SinkTables tables, WriteMode mode) {
    this.connection = connection;
    this.tables = tables;
    this.mode = mode;
    writtenTables.addAll(List.of(tables.target(), tables.progress()));
  }

  /**
   * Returns two statements that keep the tables' definitions from changing. They lock no partition,
   * child table or base table of a view, so that maintenance of one that gets no rows does not
   * block the sink.
   */
  String buildLockSql() {
    // LOCK TABLE ONLY would still lock a view's base tables.
    String targetSql =
        hasTargetKind(Relation.VIEW)
            ? "EXPLAIN INSERT INTO %s DEFAULT VALUES"
            : "LOCK TABLE ONLY %s IN ROW EXCLUSIVE MODE";
    return targetSql.formatted(tables.target())
        + writtenTables.stream()
            .skip(1)
            .map(table -> "ONLY " + table)
            .collect(joining(", ", "; LOCK TABLE ", " IN ROW EXCLUSIVE MODE"));
  }

  /**
   * Includes the dead-letter table, which only its insert locks, in {@link #verifyBeforeCommit}.
   */
  public void recordDeadLetter() {
    hasWrittenDeadLetter = true;
  }

  public void addKeyTable() {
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
  public void verifyClaim() throws SQLException, SinkException {
    List<TableName> names = listTables();
    names.add(tables.getKeyTable());
    relations = Relation.readRelations(connection, names);
    Optional<String> problem =
        new CrashMarker(connection, tables).detectLoss(relations).or(this::findProblem);
    if (problem.isPresent()) {
      throw new SinkException(SinkException.Kind.REJECTED, problem.get(), null);
    }
    // This checks the role's privileges.
    Statements.executeSql(
        connection,
        "EXPLAIN INSERT INTO %1$s DEFAULT VALUES; EXPLAIN UPDATE %1$s SET generation = 0"
            .formatted(tables.progress()));
  }

  /**
   * Checks the locked tables. An error makes the sink task claim again at once.
   *
   * @param areTablesPlain the result of {@link #buildPlainTablesQuery}
   */
  void verifyTransaction(boolean areTablesPlain) throws SQLException {
    relations = areTablesPlain ? List.of() : Relation.readRelations(connection, listTables());
    Optional<String> problem = findProblem();
    if (problem.isPresent()) {
      throw new SQLTransientException(problem.get());
    }
  }

  /**
   * Checks the tables that only the transaction's writes have locked, and that may have changed
   * before.
   */
  public void verifyBeforeCommit() throws SQLException {
    if (hasWrittenDeadLetter
        || matchesTarget(
            relation -> relation.kind() == Relation.PARTITIONED_TABLE || !relation.isRoot())) {
      hasWrittenDeadLetter = false;
      boolean hasVerifiedWrites = maySkipRows();
      verifyTransaction(/* areTablesPlain= */ false);
      if (maySkipRows() && !hasVerifiedWrites) {
        throw new SQLTransientException(
            "a partition of table " + tables.target() + " has gained a trigger, rule or policy");
      }
    }
  }

  /** Throws if the server would refuse every COPY of {@code columns}. It fires no trigger. */
  public void verifyCopyTarget(List<ColumnMapping> columns) throws SQLException, SinkException {
    if (matchesTarget(relation -> relation.isRoot() && relation.hasRowSecurity())) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "mode append uses COPY, which table %s refuses under row-level security; give the role BYPASSRLS"
              .formatted(tables.target()),
          null);
    }
    if (hasTargetKind(Relation.VIEW)
        && !matchesTarget(relation -> relation.isRoot() && relation.hasSkippingTrigger())) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "view %s needs an INSTEAD OF INSERT trigger; create one, or set table to its base table"
              .formatted(tables.target()),
          null);
    }
    // This checks the role's privileges.
    Statements.executeSql(
        connection,
        "EXPLAIN INSERT INTO %s (%s) VALUES (%s)"
            .formatted(
                tables.target(),
                ColumnMapping.joinNames(columns),
                ColumnMapping.joinColumns(columns, "DEFAULT", ", ")));
  }

  /** Returns the table ids of the target's partitions, as of the last verification. */
  public Set<String> listPartitionIds(String systemId) {
    return !hasTargetKind(Relation.PARTITIONED_TABLE)
        ? Set.of()
        : relations.stream()
            .filter(relation -> relation.isTarget() && !relation.isRoot())
            .map(relation -> systemId + "/" + relation.oid())
            .collect(toSet());
  }

  public boolean hasTargetKind(char kind) {
    return matchesTarget(relation -> relation.isRoot() && relation.kind() == kind);
  }

  /** Returns whether a statement may succeed without applying all of its rows. */
  public boolean maySkipRows() {
    return hasChildTables()
        || matchesTarget(
            relation ->
                relation.hasSkippingTrigger() || relation.hasRules() || relation.hasRowSecurity());
  }

  /** Returns whether row security may hide a row of the target from the role's queries. */
  public boolean mayHideRows() throws SQLException {
    return matchesTarget(relation -> relation.isRoot() && relation.hasRowSecurity())
        && !Statements.queryRows(
                connection, SEES_ALL_ROWS_SQL, row -> row.getBoolean(1), tables.target().toString())
            .getFirst();
  }

  /** Returns whether tables inherit from the target without being its partitions. */
  public boolean hasChildTables() {
    return hasTargetKind(Relation.ORDINARY_TABLE) && matchesTarget(relation -> !relation.isRoot());
  }

  /** Returns whether the target is one table, whose writes no trigger, rule or policy sees. */
  public boolean isPlainTable() {
    return !maySkipRows()
        && !matchesTarget(relation -> relation.hasTriggers() || !relation.isRoot());
  }

  private List<TableName> listTables() {
    List<TableName> names = new ArrayList<>(writtenTables);
    if (tables.deadLetters() != null) {
      names.add(tables.deadLetters());
    }
    return names;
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
