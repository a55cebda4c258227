package io.epochlog.connector.file;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochlog.connector.file.FileOffset.Position;
import io.epochlog.connector.text.Convention;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The progress of the scans and the verification that precede a file's next row. It follows the
 * {@link FileOffset} in a split's offset, so that they continue after a recovery.
 */
final class ScanCheckpoints {
  static final int ENTRY_BYTES = Long.BYTES + ConventionScan.STATE_BYTES;

  private final FileOptions options;
  private final Schema schema;
  private final Map<Long, ByteString> statesByKey = new LinkedHashMap<>();

  ScanCheckpoints(ByteString splitOffset, FileOptions options, Schema schema) {
    this.options = options;
    this.schema = schema;
    for (int start = FileOffset.ENCODED_BYTES;
        start + ENTRY_BYTES <= splitOffset.size();
        start += ENTRY_BYTES) {
      statesByKey.put(
          splitOffset.asReadOnlyByteBuffer().getLong(start),
          splitOffset.substring(start + Long.BYTES, start + ENTRY_BYTES));
    }
  }

  /** Continues a scan for {@code subject} of the same version of the file, or starts one. */
  ConventionScan resumeScan(Convention subject, FileOffset offset) {
    statesByKey
        .keySet()
        .retainAll(Arrays.stream(Convention.values()).map(any -> computeKey(any, offset)).toList());
    ConventionScan scan = new ConventionScan(subject);
    ByteString state = statesByKey.get(computeKey(subject, offset));
    if (state != null) {
      scan.restoreState(state);
    }
    return scan;
  }

  void recordScan(ConventionScan scan, FileOffset offset) {
    scan.encodeState()
        .ifPresent(state -> statesByKey.put(computeKey(scan.getSubject(), offset), state));
  }

  /** Returns how far {@code version} has been read to verify the input before {@code offset}. */
  Position getVerifiedPosition(FileOffset offset, FileVersion version) {
    ByteString state = statesByKey.get(computeVerificationKey(offset, version));
    return state == null ? Position.START : Position.readPosition(state.asReadOnlyByteBuffer());
  }

  /** Replaces the scans, which have read another version. */
  void recordVerification(FileOffset offset, FileVersion version, Position verified) {
    ByteBuffer state = ByteBuffer.allocate(ConventionScan.STATE_BYTES);
    verified.writePosition(state);
    statesByKey.clear();
    statesByKey.put(computeVerificationKey(offset, version), ByteString.copyFrom(state.array()));
  }

  void clearScans() {
    statesByKey.clear();
  }

  /** Returns {@code offset} with the scans. */
  ByteString encodeOffset(FileOffset offset) {
    ByteString encoded = ByteString.EMPTY;
    for (Map.Entry<Long, ByteString> entry : statesByKey.entrySet()) {
      ByteString key =
          ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, entry.getKey()));
      encoded = encoded.concat(key).concat(entry.getValue());
    }
    return offset.encode(encoded);
  }

  private long computeVerificationKey(FileOffset offset, FileVersion version) {
    return Hashing.murmur3_128()
        .newHasher()
        .putUnencodedChars(options.encoding().name())
        .putLong(offset.position().byteCount())
        .putLong(version.sizeBytes())
        .putLong(version.getModifiedNanos())
        .hash()
        .asLong();
  }

  /** Covers everything on which the findings of a scan depend. */
  private long computeKey(Convention subject, FileOffset offset) {
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(options.optionsHash())
        .putUnencodedChars(schema.columns().toString())
        .putInt(FileConventions.getFlag(subject))
        .putLong(offset.fileSizeBytes())
        .putLong(offset.modifiedNanos())
        .hash()
        .asLong();
  }
}
