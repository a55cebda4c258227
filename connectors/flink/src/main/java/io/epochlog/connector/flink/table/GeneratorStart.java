package io.epochlog.connector.flink.table;

import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.flink.api.common.state.BroadcastState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.table.connector.ChangelogMode;
import org.jspecify.annotations.Nullable;

/**
 * Records how the state of a {@link RetractionGenerator} came about, and refuses a start after
 * which a row of the log would keep no retraction, or get a wrong one.
 */
final class GeneratorStart implements Serializable {
  private static final long serialVersionUID = 1L;

  private static final String HAS_ALL_KEYS = "has-all-keys";
  private static final String HAS_UPSERT_PLAN = "has-upsert-plan";
  private static final String RETRACTS_EARLIER_ROWS = "retracts-earlier-rows";

  /** From Flink 2.1, an upsert stream reaches a sink that accepts one without a normalizer. */
  private static final boolean CAN_OMIT_NORMALIZER =
      Arrays.stream(ChangelogMode.class.getMethods())
          .anyMatch(method -> method.getName().equals("keyOnlyDeletes"));

  /**
   * Release 0.4.0 would restore this operator without its rows. Flink refuses state whose class is
   * missing, and its error has the name of that class. Savepoints store the name.
   */
  enum StateNeedsEpochlog05OrLater {
    FORMAT
  }

  private final String jobName;
  private final List<TableColumn> columns;
  private final @Nullable PlanVersion planVersion;
  private final boolean startsWithoutState;
  private final boolean ignoresEarlierRows;
  private final boolean endsWithNormalizer;
  private final Map<String, Boolean> repairOperators;

  /** Whether each retraction must pass the repair operators, and they have the only state. */
  private final boolean repairsWholeInput;

  /**
   * Whether the retractions of a restored query's rows would not reach a new generator in order.
   */
  private final boolean needsRestoredRows;

  /** Whether the input's retractions of an earlier run's rows would not reach the generator. */
  private final boolean needsEarlierRun;

  /** {@code planVersion} is null for a stored plan that does not state it. */
  GeneratorStart(
      ReadableConfig options,
      List<TableColumn> columns,
      QueryOperators operators,
      @Nullable PlanVersion planVersion) {
    jobName = options.get(EpochlogTableFactory.JOB);
    this.columns = columns;
    this.planVersion = planVersion;
    startsWithoutState = options.get(EpochlogTableFactory.START_WITHOUT_STATE);
    ignoresEarlierRows = options.get(EpochlogTableFactory.IGNORE_EARLIER_ROWS);
    endsWithNormalizer = operators.endsWithNormalizer();
    repairOperators = operators.listRepairOperators();
    repairsWholeInput = operators.onlyRepairsChangelog() && operators.hasOneSource();
    boolean mayLackUpdateBefore = planVersion != PlanVersion.V0_5;
    needsRestoredRows =
        mayLackUpdateBefore || operators.endsWithMaterializer() || operators.hasRank();
    needsEarlierRun = mayLackUpdateBefore || operators.onlyRepairsChangelog();
  }

  /**
   * The result of {@link #verifyStart}.
   *
   * @param retractsEarlierRows whether the retraction of a key that the generator lacks belongs to
   *     a row of an earlier run
   * @param needsMigration whether its state is that of release 0.4.0
   */
  record Result(boolean retractsEarlierRows, boolean needsMigration) {}

  /** {@code hasKeyedState} says whether the restored checkpoint had a generator. */
  Result verifyStart(
      StateInitializationContext context, boolean hasKeyedState, BooleanSupplier logHasRows)
      throws Exception {
    // Each subtask stores the same values, and broadcast state gives them to added subtasks too.
    BroadcastState<String, Boolean> flags =
        context
            .getOperatorStateStore()
            .getBroadcastState(new MapStateDescriptor<>("flags", Types.STRING, Types.BOOLEAN));
    boolean needsMigration = hasKeyedState && !flags.contains(HAS_ALL_KEYS);
    if (needsMigration) {
      // That state does not show whether the log has earlier rows, so an absent key stays absent.
      flags.putAll(Map.of(HAS_ALL_KEYS, true, HAS_UPSERT_PLAN, true));
    } else if (!hasKeyedState) {
      boolean hasAllKeys = !context.isRestored() && !logHasRows.getAsBoolean();
      // A task whose operators are all new is not told that its job is restored.
      verifyNewState(hasAllKeys, context.isRestored() || !startsWithoutState);
      flags.putAll(Map.of(HAS_ALL_KEYS, hasAllKeys, HAS_UPSERT_PLAN, false));
    }
    if (planVersion != null) {
      verifyPlan(flags.get(HAS_UPSERT_PLAN));
      flags.put(HAS_UPSERT_PLAN, planVersion == PlanVersion.V0_4);
    }
    verifyRepairOperators(flags, logHasRows);
    verifyColumns(
        context
            .getOperatorStateStore()
            .getBroadcastState(new MapStateDescriptor<>("precisions", Types.STRING, Types.INT)));
    context
        .getOperatorStateStore()
        .getListState(
            new ListStateDescriptor<>("format", Types.ENUM(StateNeedsEpochlog05OrLater.class)))
        .update(List.of(StateNeedsEpochlog05OrLater.FORMAT));
    flags.put(RETRACTS_EARLIER_ROWS, mustRetractEarlierRows(flags));
    return new Result(flags.get(RETRACTS_EARLIER_ROWS), needsMigration);
  }

  /** A stored plan that does not state its version continues as at its previous start. */
  private boolean mustRetractEarlierRows(BroadcastState<String, Boolean> flags) throws Exception {
    if (flags.get(HAS_ALL_KEYS) || ignoresEarlierRows) {
      return false;
    }
    if (Boolean.FALSE.equals(flags.get(RETRACTS_EARLIER_ROWS))) {
      // The previous start ignored earlier rows, and the state does not show how it began.
      verifyNewState(/* hasAllKeys= */ false, /* isRestored= */ false);
      verifyNewState(/* hasAllKeys= */ false, /* isRestored= */ true);
    }
    if (planVersion == PlanVersion.V0_5
        || (planVersion == null && Boolean.TRUE.equals(flags.get(RETRACTS_EARLIER_ROWS)))) {
      return true;
    }
    throw createRefusal(
        "job %s has rows that the sink's state lacks, and a plan of release 0.4.0 would drop their updates and deletes; set 'plan-version' to '0.5'. If the input changes no earlier row, set 'sink.ignore-earlier-rows' to 'true' instead"
            .formatted(jobName));
  }

  private void verifyNewState(boolean hasAllKeys, boolean isRestored) {
    if (!hasAllKeys && !ignoresEarlierRows && (isRestored ? needsRestoredRows : needsEarlierRun)) {
      throw createRefusal(
          "job %s has rows that the sink's state lacks, and this plan would drop their updates and deletes. Restore the newest savepoint with the table that took it. Without one, read a changelog that has each UPDATE_BEFORE from a table with a PRIMARY KEY, with 'sink.start-without-state' and 'plan-version' = '0.5'. If the input changes no earlier row, also set 'sink.ignore-earlier-rows' to 'true'"
              .formatted(jobName));
    }
  }

  private void verifyPlan(boolean hadUpsertPlan) {
    if (hadUpsertPlan
        && planVersion == PlanVersion.V0_5
        && endsWithNormalizer
        && CAN_OMIT_NORMALIZER) {
      throw createRefusal(
          "the restored state of job %s is from a plan of release 0.4.0, which may lack this plan's ChangelogNormalize operator, so deletes would be lost; set 'plan-version' to '0.4' in the table that the job writes"
              .formatted(jobName));
    }
  }

  /**
   * Flink restores an added operator with empty state, so it would drop the earlier rows' deletes.
   */
  private void verifyRepairOperators(
      BroadcastState<String, Boolean> flags, BooleanSupplier logHasRows) throws Exception {
    for (Map.Entry<String, Boolean> operator : repairOperators.entrySet()) {
      boolean isAdded = operator.getValue() && Boolean.FALSE.equals(flags.get(operator.getKey()));
      if (isAdded && repairsWholeInput && !ignoresEarlierRows && logHasRows.getAsBoolean()) {
        throw createRefusal(
            "the restored state of job %s is from a plan without this plan's %s operator, which would drop the updates and deletes of the earlier rows. Restore it with the source table and the settings that took it. If the input changes no earlier row, set 'sink.ignore-earlier-rows' to 'true' instead"
                .formatted(jobName, operator.getKey()));
      }
    }
    flags.putAll(repairOperators);
  }

  private void verifyColumns(BroadcastState<String, Integer> precisionsByName) throws Exception {
    for (Map.Entry<String, Integer> stored : precisionsByName.immutableEntries()) {
      if (columns.stream()
          .noneMatch(
              column ->
                  column.name().equals(stored.getKey())
                      && column.precision() >= stored.getValue())) {
        throw createRefusal(
            "the restored rows have the column %s, which their retractions need, but the table lacks it or has a lower precision; declare it as before, and insert NULL if it is obsolete"
                .formatted(stored.getKey()));
      }
    }
    for (TableColumn column : columns) {
      precisionsByName.put(column.name(), column.precision());
    }
  }

  private static SuppressRestartsException createRefusal(String message) {
    return new SuppressRestartsException(new IllegalStateException(message));
  }
}
