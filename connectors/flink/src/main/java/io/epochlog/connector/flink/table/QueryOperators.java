package io.epochlog.connector.flink.table;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.operators.ChainingStrategy;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;

/**
 * The operators that the planner has put before the sink. Their classes are internal to Flink, but
 * each name starts with the operator's type.
 *
 * @param last the sink's input
 */
record QueryOperators(Transformation<?> last) {
  private static final String MATERIALIZER = "SinkMaterializer";
  private static final String NORMALIZER = "ChangelogNormalize";
  private static final String RANK = "Rank";

  /** These emit both halves of an update in one call, whatever their input was. */
  private static final List<String> UPDATE_PRODUCERS =
      List.of(
          "GroupAggregate", "GlobalGroupAggregate", "Deduplicate", "SortLimit", NORMALIZER, RANK);

  /** These hold no record beyond a barrier. */
  private static final List<String> SYNCHRONOUS_OPERATORS =
      List.of(
          "Calc",
          "Join",
          "ConstraintEnforcer",
          "StreamRecordTimestampInserter",
          "WatermarkAssigner",
          "MiniBatchAssigner");

  /** A Top-N may add a key's row at its new rank before it retracts the former one. */
  boolean hasRank() {
    return hasOperator(RANK);
  }

  /** Returns whether each late retraction of a Top-N precedes the next barrier. */
  boolean completesRankMoves(boolean hasAlignedBarriers) {
    // A key that changes its partition is retracted by another subtask of the Top-N.
    return hasAlignedBarriers
        && keepsCallsWhole(last, operator -> hasType(operator, RANK), hasAlignedBarriers);
  }

  /**
   * Returns whether no barrier can lie within an update, so that an {@code UPDATE_BEFORE} without a
   * successor at a barrier is a removal. A source's updates give no such guarantee.
   */
  boolean completesUpdates(QueryNodes nodes, boolean hasAlignedBarriers) {
    return keepsCallsWhole(
        last,
        operator ->
            nodes.insertOnlySources().contains(operator)
                || UPDATE_PRODUCERS.stream().anyMatch(type -> hasType(operator, type)),
        hasAlignedBarriers);
  }

  /** Returns whether a retraction can reach the sink as a source has sent it, perhaps twice. */
  boolean passesSourceRetractions(QueryNodes nodes) {
    return passesSourceRetractions(last, nodes);
  }

  private static boolean passesSourceRetractions(Transformation<?> output, QueryNodes nodes) {
    if (nodes.insertOnlySources().contains(output)
        || hasType(output, MATERIALIZER)
        || UPDATE_PRODUCERS.stream().anyMatch(type -> hasType(output, type))) {
      return false;
    }
    return output.getInputs().isEmpty()
        || output.getInputs().stream().anyMatch(input -> passesSourceRetractions(input, nodes));
  }

  /** An outer join sends an update as a delete and an insert. */
  boolean hasJoin() {
    return hasOperator("Join") || hasOperator("MultiJoin");
  }

  /** The materializer orders each key's changes, and emits an upsert stream. */
  boolean endsWithMaterializer() {
    return findLastStatefulOperators(last).anyMatch(operator -> hasType(operator, MATERIALIZER));
  }

  boolean endsWithNormalizer() {
    return findLastStatefulOperators(last).anyMatch(operator -> hasType(operator, NORMALIZER));
  }

  /**
   * Returns whether the query has state only to complete or order a changelog. Those operators drop
   * the retraction of each row that they have not seen.
   */
  boolean onlyRepairsChangelog() {
    List<Transformation<?>> stateful =
        last.getTransitivePredecessors().stream().filter(QueryOperators::isStateful).toList();
    return !stateful.isEmpty()
        && stateful.stream()
            .allMatch(operator -> hasType(operator, MATERIALIZER) || hasType(operator, NORMALIZER));
  }

  /** Returns for each type of operator that repairs a changelog whether the query has one. */
  Map<String, Boolean> listRepairOperators() {
    return Map.of(NORMALIZER, hasOperator(NORMALIZER), MATERIALIZER, hasOperator(MATERIALIZER));
  }

  boolean hasOneSource() {
    return last.getTransitivePredecessors().stream()
        .allMatch(operator -> operator.getInputs().size() <= 1);
  }

  /**
   * Release 0.4.0 gave the timestamp inserter {@code sinkParallelism}, which ended the chain before
   * it. The id of its predecessor's state depends on that.
   */
  void preserveOperatorIds(int sinkParallelism) {
    if (hasType(last, "StreamRecordTimestampInserter")
        && last.getParallelism() != sinkParallelism
        && !hasType(last.getInputs().get(0), MATERIALIZER)) {
      ((PhysicalTransformation<?>) last).setChainingStrategy(ChainingStrategy.HEAD);
    }
  }

  private boolean hasOperator(String type) {
    return last.getTransitivePredecessors().stream().anyMatch(operator -> hasType(operator, type));
  }

  /**
   * Returns whether all records of {@code output} stem from producers, with no barrier among those
   * of one call.
   */
  private static boolean keepsCallsWhole(
      Transformation<?> output,
      Predicate<Transformation<?>> isProducer,
      boolean hasAlignedBarriers) {
    if (isProducer.test(output)) {
      return true;
    }
    boolean keepsBarriersInOrder =
        output instanceof PartitionTransformation
            ? hasAlignedBarriers
            : output instanceof UnionTransformation
                || SYNCHRONOUS_OPERATORS.stream().anyMatch(type -> hasType(output, type));
    return keepsBarriersInOrder
        && output.getInputs().stream()
            .allMatch(input -> keepsCallsWhole(input, isProducer, hasAlignedBarriers));
  }

  private static Stream<Transformation<?>> findLastStatefulOperators(Transformation<?> output) {
    return isStateful(output)
        ? Stream.of(output)
        : output.getInputs().stream().flatMap(QueryOperators::findLastStatefulOperators);
  }

  private static boolean isStateful(Transformation<?> operator) {
    return operator instanceof OneInputTransformation<?, ?> single
        ? single.getStateKeySelector() != null
        : operator instanceof PhysicalTransformation && operator.getInputs().size() > 1;
  }

  private static boolean hasType(Transformation<?> operator, String type) {
    return operator.getName().startsWith(type + "[") || operator.getName().startsWith(type + "(");
  }
}
