package io.epochlog.connector.flink.source;

import io.epochlog.connector.flink.PrivateFields;
import java.lang.reflect.Method;
import java.util.List;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.runtime.checkpoint.CheckpointCoordinator;
import org.apache.flink.runtime.operators.coordination.OperatorCoordinator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the enumerator knows of its Flink job, of which Flink's interfaces give it nothing. */
record JobProperties(boolean hasCheckpoints, boolean hasOtherSources) {
  private static final Logger LOG = LoggerFactory.getLogger(JobProperties.class);

  /** Each property is true if in doubt. */
  static JobProperties readProperties(SplitEnumeratorContext<?> context) {
    try {
      Method getter = context.getClass().getDeclaredMethod("getCoordinatorContext");
      getter.setAccessible(true);
      CheckpointCoordinator checkpoints =
          ((OperatorCoordinator.Context) getter.invoke(context)).getCheckpointCoordinator();
      if (checkpoints == null || !checkpoints.isPeriodicCheckpointingConfigured()) {
        return new JobProperties(/* hasCheckpoints= */ false, /* hasOtherSources= */ true);
      }
      Object planner = PrivateFields.readField(checkpoints, "checkpointPlanCalculator");
      List<?> sourceTasks = (List<?>) PrivateFields.readField(planner, "sourceTasks");
      return new JobProperties(
          /* hasCheckpoints= */ true, sourceTasks.size() != context.currentParallelism());
    } catch (ReflectiveOperationException failure) {
      LOG.warn("Cannot determine whether the job has checkpoints and other sources", failure);
      return new JobProperties(/* hasCheckpoints= */ true, /* hasOtherSources= */ true);
    }
  }
}
