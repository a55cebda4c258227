package io.epochlog.connector.flink.source;

import java.lang.reflect.Method;
import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.runtime.checkpoint.CheckpointCoordinator;
import org.apache.flink.runtime.operators.coordination.OperatorCoordinator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a subtask that its job takes no checkpoints, so that it will commit nothing. */
record CheckpointsDisabled() implements SourceEvent {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointsDisabled.class);

  /** Flink's interfaces give a source none of its job's settings. Returns false if in doubt. */
  static boolean appliesTo(SplitEnumeratorContext<?> context) {
    try {
      Method getter = context.getClass().getDeclaredMethod("getCoordinatorContext");
      getter.setAccessible(true);
      CheckpointCoordinator checkpoints =
          ((OperatorCoordinator.Context) getter.invoke(context)).getCheckpointCoordinator();
      return checkpoints == null || !checkpoints.isPeriodicCheckpointingConfigured();
    } catch (ReflectiveOperationException failure) {
      LOG.warn("Cannot determine whether the job takes checkpoints", failure);
      return false;
    }
  }
}
