package io.epochlog.connector.flink.table;

import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.operators.ChainingStrategy;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;

/**
 * The operators that the planner has put before the sink. Their classes are internal to Flink, but
 * each name starts with the operator's type.
 *
 * @param last the sink's input
 */
record QueryOperators(Transformation<?> last) {
  private static final String MATERIALIZER = "SinkMaterializer";
  private static final String NORMALIZER = "ChangelogNormalize";

  /** A Top-N may add a key's row at its new rank before it retracts the former one. */
  boolean hasRank() {
    return hasOperator("Rank");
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
