package io.epochlog.coordinator.state;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.core.feature.FeatureLevel;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The commands of a Raft log from its start, with the results and states of the release that has
 * stored it. {@link #main} is compiled against that release.
 */
record StoredRaftLog(List<Step> steps, ByteString finalSnapshot) {
  private static final int MAX_LOG_BYTES = 128 << 10;

  /** A command, its result without the error message, and the checksum of the next snapshot. */
  record Step(Command command, CommandResult result, int snapshotChecksum) {}

  /** Replays the files in the directory {@code arguments[0]}, and writes {@code arguments[1]}. */
  public static void main(String[] arguments) throws IOException {
    Set<List<Command>> distinctLogs = new LinkedHashSet<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of(arguments[0]))) {
      for (Path file : files) {
        distinctLogs.add(readCommands(file));
      }
    }
    try (OutputStream file =
        new ZstdOutputStream(Files.newOutputStream(Path.of(arguments[1])), 19)) {
      CodedOutputStream output = CodedOutputStream.newInstance(file);
      for (List<Command> commands : distinctLogs) {
        replayCommands(commands).writeTo(output);
      }
      output.flush();
    }
  }

  /** Applies {@code commands} to an empty state. */
  static StoredRaftLog replayCommands(List<Command> commands) throws IOException {
    MetadataStateMachine machine = new MetadataStateMachine();
    List<Step> steps = new ArrayList<>();
    ByteString.Output snapshot = ByteString.newOutput();
    for (Command command : commands) {
      CommandResult.Builder result = machine.applyCommand(command).toBuilder();
      if (result.hasError()) {
        result.getErrorBuilder().clearMessage();
      }
      snapshot.reset();
      machine.captureSnapshot().writeTo(snapshot);
      int checksum = Hashing.crc32c().hashBytes(snapshot.toByteString().toByteArray()).asInt();
      steps.add(new Step(command, result.build(), checksum));
    }
    return new StoredRaftLog(steps, snapshot.toByteString());
  }

  static List<StoredRaftLog> readLogs(Path path) throws IOException {
    List<StoredRaftLog> logs = new ArrayList<>();
    try (InputStream file = new ZstdInputStream(Files.newInputStream(path))) {
      CodedInputStream input = CodedInputStream.newInstance(file);
      while (!input.isAtEnd()) {
        List<Step> steps = new ArrayList<>();
        int stepCount = input.readUInt32();
        while (steps.size() < stepCount) {
          steps.add(
              new Step(
                  Command.parseFrom(input.readBytes()),
                  CommandResult.parseFrom(input.readBytes()),
                  input.readFixed32()));
        }
        logs.add(new StoredRaftLog(steps, input.readBytes()));
      }
    }
    return logs;
  }

  private void writeTo(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(steps.size());
    for (Step step : steps) {
      output.writeMessageNoTag(step.command());
      output.writeMessageNoTag(step.result());
      output.writeFixed32NoTag(step.snapshotChecksum());
    }
    output.writeBytesNoTag(finalSnapshot);
  }

  /** Returns the commands in the first {@link #MAX_LOG_BYTES} of {@code file}. */
  private static List<Command> readCommands(Path file) throws IOException {
    List<Command> commands = new ArrayList<>();
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      int remainingBytes = MAX_LOG_BYTES;
      Command command;
      while ((command = Command.parseDelimitedFrom(input)) != null
          && command.getSerializedSize() <= remainingBytes
          // A test applies a later release's level, at which the state machine throws.
          && command.getRaiseFeatureLevel() <= FeatureLevel.LATEST.getNumber()) {
        remainingBytes -= command.getSerializedSize();
        commands.add(command);
      }
    }
    return commands;
  }
}
