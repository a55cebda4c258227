package io.epochlog.coordinator.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Parser;
import io.epochlog.coordinator.consensus.ReplicatedStateMachine;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.LogRecord;
import io.epochlog.coordinator.proto.SnapshotHeader;
import io.epochlog.core.feature.FeatureLevel;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** Writes and reads snapshots. The consensus layer adds the checksum. */
final class SnapshotCodec {
  private static final int MAX_FORMAT_VERSION = FeatureLevel.LATEST.getNumber();

  private SnapshotCodec() {}

  /**
   * Copies only references to the immutable blob records, so that a large backlog is cheap. Each
   * log is serialized at once, because its parsed record is larger than its state.
   */
  static ReplicatedStateMachine.Snapshot captureSnapshot(ClusterState state) {
    SnapshotHeader header = state.createHeader().build();
    List<ByteString> logs =
        state.getLogs().stream().map(log -> log.toRecord().toByteString()).toList();
    List<BlobRecord> blobs = new ArrayList<>(state.getBlobs().getBlobsAfter(0));
    return output -> {
      header.writeDelimitedTo(output);
      CodedOutputStream logOutput = CodedOutputStream.newInstance(output);
      for (ByteString log : logs) {
        logOutput.writeBytesNoTag(log);
      }
      logOutput.flush();
      for (BlobRecord blob : blobs) {
        blob.writeDelimitedTo(output);
      }
    };
  }

  static ClusterState readSnapshot(InputStream input) throws IOException {
    SnapshotHeader header = readRecord(SnapshotHeader.parser(), input);
    if (header.getFormatVersion() < 1 || header.getFormatVersion() > MAX_FORMAT_VERSION) {
      throw new IOException(
          "the snapshot has format version "
              + header.getFormatVersion()
              + " and this release reads versions 1 to "
              + MAX_FORMAT_VERSION);
    }
    ClusterState state = new ClusterState(header);
    for (int i = 0; i < header.getLogCount(); i++) {
      state.addLog(new LogState(readRecord(LogRecord.parser(), input)));
    }
    for (long i = 0; i < header.getBlobCount(); i++) {
      state.getBlobs().putBlob(readRecord(BlobRecord.parser(), input));
    }
    return state;
  }

  private static <T> T readRecord(Parser<T> parser, InputStream input) throws IOException {
    T message = parser.parseDelimitedFrom(input);
    if (message == null) {
      throw new IOException("the snapshot ends before its last record");
    }
    return message;
  }
}
