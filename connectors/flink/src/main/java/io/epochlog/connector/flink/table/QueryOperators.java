package io.epochlog.connector.flink.table;

import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.operators.ChainingStrategy;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;

/**
 * The operators that the planner has put before the sink. Their classes are internal to Flink, but
 * each name starts with the operator's type.
 *
 * @param last the sink's input
 */
record QueryOperators(Transformation<?> last) {
  private static final String MATERIALIZER = "SinkMaterializer";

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

  private static boolean hasType(Transformation<?> operator, String type) {
    return operator.getName().startsWith(type);
  }
}
