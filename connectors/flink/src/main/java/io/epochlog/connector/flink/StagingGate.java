package io.epochlog.connector.flink;

import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessage;
import org.apache.flink.streaming.api.connector.sink2.CommittableWithLineage;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.OperatorSnapshotFutures;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * Makes the asynchronous part of a checkpoint wait until the writer's cut is staged, so that the
 * task goes on with its rows meanwhile. It has an effect only when it is chained to the writer;
 * otherwise the serializer of {@link WriterCut} has waited, on the writer's thread.
 */
final class StagingGate extends AbstractStreamOperator<CommittableMessage<WriterCut>>
    implements OneInputStreamOperator<
        CommittableMessage<WriterCut>, CommittableMessage<WriterCut>> {
  private static final long serialVersionUID = 1L;

  /** Cuts are staged in order, so the last stands for all. */
  private transient @Nullable Future<?> lastStaging;

  /** The staging that the previous checkpoint waited for. */
  private transient @Nullable Future<?> checkpointedStaging;

  /** A chained writer is created after this call, so a refused job stages no row. */
  @Override
  public void open() {
    JobValidation.verifyTask(getContainingTask().getEnvironment());
  }

  @Override
  public void processElement(StreamRecord<CommittableMessage<WriterCut>> element) {
    if (element.getValue() instanceof CommittableWithLineage<WriterCut> message) {
      lastStaging = message.getCommittable().staging();
      output.collect(
          element.replace(
              message.map(
                  cut ->
                      new WriterCut(
                          cut.cut(),
                          cut.keyGroupCount(),
                          cut.keyReport(),
                          cut.hasUnrecordedKeys()))));
    } else {
      output.collect(element);
    }
  }

  /** The last cut may still be in staging only if a final checkpoint follows, which waits. */
  @Override
  public void finish() throws Exception {
    Future<?> staging = lastStaging;
    if (staging != null
        && !JobValidation.isCheckpointingEnabled(getContainingTask().getEnvironment())) {
      staging.get();
    }
  }

  /** After the end of the input, no call of the writer would report that a staging has failed. */
  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) throws Exception {
    Future<?> staging = checkpointedStaging;
    if (staging != null && staging.isDone()) {
      staging.get();
    }
    checkpointedStaging = lastStaging;
  }

  @Override
  public OperatorSnapshotFutures snapshotState(
      long checkpointId, long timestamp, CheckpointOptions options, CheckpointStreamFactory streams)
      throws Exception {
    OperatorSnapshotFutures snapshot =
        super.snapshotState(checkpointId, timestamp, options, streams);
    Future<?> staging = lastStaging;
    if (staging != null) {
      snapshot.setOperatorStateRawFuture(
          new FutureTask<>(
              () -> {
                staging.get();
                return SnapshotResult.empty();
              }));
    }
    return snapshot;
  }
}
