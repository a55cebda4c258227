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

  /** Two parts of one {@link LogRecord}. */
  private record CapturedLog(ByteString withoutHistory, LogRecord history) {
    /** Concatenated protobuf messages parse as their merge. */
    ByteString serializeRecord(FeatureLevel level) throws IOException {
      return level.isAtLeast(FeatureLevel.V0_4)
          ? withoutHistory.concat(
              (level.isAtLeast(FeatureLevel.V0_6)
                      ? history
                      : CheckpointHistory.decompressHistory(history))
                  .toByteString())
          : CheckpointHistory.unpackHistory(history).toBuilder()
              .mergeFrom(withoutHistory)
              .build()
              .toByteString();
    }
  }

  private SnapshotCodec() {}

  /**
   * Copies only references to the immutable blob records and histories, so that a large backlog is
   * cheap. Each log is serialized at once, because its parsed record is larger than its state.
   */
  static ReplicatedStateMachine.Snapshot captureSnapshot(ClusterState state) {
    SnapshotHeader header = state.createHeader().build();
    List<CapturedLog> logs =
        state.getLogs().stream()
            .map(log -> new CapturedLog(log.toRecord().toByteString(), log.getHistory().toRecord()))
            .toList();
    FeatureLevel level = state.getFeatureLevel();
    List<BlobRecord> blobs = new ArrayList<>(state.getBlobs().getBlobsAfter(0));
    return output -> {
      header.writeDelimitedTo(output);
      CodedOutputStream records = CodedOutputStream.newInstance(output);
      for (CapturedLog log : logs) {
        records.writeBytesNoTag(log.serializeRecord(level));
      }
      for (BlobRecord blob : blobs) {
        records.writeMessageNoTag(blob);
      }
      records.flush();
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
      state.getBlobs().addBlob(readRecord(BlobRecord.parser(), input));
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
