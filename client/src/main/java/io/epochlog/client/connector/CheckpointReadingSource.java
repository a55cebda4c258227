package io.epochlog.client.connector;

/** A source whose readers agree with those of other workers through their checkpointed offsets. */
public interface CheckpointReadingSource extends Source {
  /** Runs before the first reader is created, unless no row of this source will be saved. */
  void setCheckpointReader(CheckpointReader checkpoints);
}
