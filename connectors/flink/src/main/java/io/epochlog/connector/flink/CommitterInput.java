package io.epochlog.connector.flink;

import io.epochlog.client.embedded.Checkpoint;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessage;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperatorFactory;

/**
 * Makes the committer a single subtask that is chained to the assembler. Flink would otherwise
 * deploy it with the sink's parallelism, and Sink V2 has no setting for that. If Flink adds the
 * committer through another method, its first subtask still gets every checkpoint.
 */
final class CommitterInput extends DataStream<CommittableMessage<Checkpoint>> {
  private final DataStream<CommittableMessage<Checkpoint>> checkpoints;

  CommitterInput(DataStream<CommittableMessage<Checkpoint>> checkpoints) {
    super(checkpoints.getExecutionEnvironment(), checkpoints.global().getTransformation());
    this.checkpoints = checkpoints;
  }

  @Override
  public <R> SingleOutputStreamOperator<R> transform(
      String name,
      TypeInformation<R> outputType,
      OneInputStreamOperatorFactory<CommittableMessage<Checkpoint>, R> factory) {
    return checkpoints.transform(name, outputType, factory).forceNonParallel();
  }
}
