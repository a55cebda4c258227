package io.epochlog.connector.flink;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.flink.core.memory.DataInputViewStreamWrapper;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.apache.flink.runtime.checkpoint.OperatorSubtaskState;
import org.apache.flink.runtime.checkpoint.metadata.CheckpointMetadata;
import org.apache.flink.runtime.state.OperatorBackendSerializationProxy;
import org.apache.flink.runtime.state.OperatorStateHandle;

/** Reads Flink's savepoints without a job. */
final class Savepoints {
  private Savepoints() {}

  /** Reads the serializers of a savepoint's operator states, as each restore does. */
  static void readOperatorStates(String savepoint, ClassLoader loader) throws IOException {
    CheckpointMetadata metadata;
    try (DataInputStream input =
        new DataInputStream(
            Files.newInputStream(Path.of(URI.create(savepoint)).resolve("_metadata")))) {
      metadata = Checkpoints.loadCheckpointMetadata(input, loader, savepoint);
    }
    for (OperatorState operator : metadata.getOperatorStates()) {
      for (OperatorSubtaskState subtask : operator.getStates()) {
        for (OperatorStateHandle handle : subtask.getManagedOperatorState()) {
          if (!handle.getStateNameToPartitionOffsets().isEmpty()) {
            try (InputStream input = handle.openInputStream()) {
              new OperatorBackendSerializationProxy(loader)
                  .read(new DataInputViewStreamWrapper(input));
            }
          }
        }
      }
    }
  }
}
