package io.epochlog.coordinator.consensus.storage;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.util.SizeInBytes;

/**
 * Converts a stopped member's Raft files to a group with additional members.
 *
 * <p>Every entry keeps its term and index, so the members need not agree on anything first. The
 * larger group has another id, and its first join needs the answer of every member, so its first
 * leader has every commit of the former group.
 *
 * <p>While its configuration entries are rewritten, the directory has a name under which no group
 * starts. A conversion that was interrupted can be repeated.
 */
public final class GroupConverter {
  static final String INCOMPLETE_SUFFIX = ".converting";

  private GroupConverter() {}

  /** Returns false if {@code dataDirectory} has no Raft files, or belongs to {@code target}. */
  public static boolean convertDirectory(Membership target, Path dataDirectory) throws IOException {
    Path storageDirectory = dataDirectory.resolve(RaftDirectory.STORAGE_DIRECTORY_NAME);
    Path targetDirectory = storageDirectory.resolve(target.computeGroupId().toString());
    List<Path> directories =
        Files.exists(storageDirectory) ? RaftDirectory.listFiles(storageDirectory) : List.of();
    if (directories.isEmpty() || directories.contains(targetDirectory)) {
      return false;
    }
    Path sourceDirectory = directories.getFirst();
    Optional<Membership> source = findSubgroup(target, sourceDirectory.getFileName().toString());
    if (source.isEmpty() || directories.size() > 1) {
      throw new IOException(
          "%s belongs to a group with a member that is not among %s; keep every former id in cluster.coordinators"
              .formatted(storageDirectory, target.addresses().keySet()));
    }
    Path incompleteDirectory =
        storageDirectory.resolve(source.get().computeGroupId() + INCOMPLETE_SUFFIX);
    if (!sourceDirectory.equals(incompleteDirectory)) {
      // This repairs a torn tail, and closes the open segment.
      new RaftDirectory(source.get(), dataDirectory).close();
      renameDurably(sourceDirectory, incompleteDirectory);
    }
    RaftConfigurationProto configuration =
        RaftConfigurationProto.newBuilder()
            .addAllPeers(
                target.createRatisGroup().getPeers().stream()
                    .map(RaftPeer::getRaftPeerProto)
                    .toList())
            .build();
    for (Path file : RaftDirectory.listFiles(incompleteDirectory.resolve("current"))) {
      LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
      if (segment != null) {
        rewriteSegment(segment, configuration, incompleteDirectory.resolve("segment.tmp"));
      }
    }
    renameDurably(incompleteDirectory, targetDirectory);
    return true;
  }

  /** The group id is a hash of the member ids, which no file records. */
  private static Optional<Membership> findSubgroup(Membership target, String directoryName) {
    return Sets.powerSet(target.addresses().keySet()).stream()
        .filter(memberIds -> memberIds.contains(target.self()))
        .map(memberIds -> ImmutableSortedMap.copyOf(Maps.toMap(memberIds, target::getAddress)))
        .map(addresses -> new Membership(target.self(), addresses))
        .filter(group -> directoryName.startsWith(group.computeGroupId().toString()))
        .findFirst();
  }

  private static void rewriteSegment(
      LogSegmentPath segment, RaftConfigurationProto configuration, Path temporaryFile)
      throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    LogSegment.readSegmentFile(
        segment.getPath().toFile(),
        segment.getStartEnd(),
        SizeInBytes.valueOf(RaftOptions.MAX_ENTRY_BYTES),
        RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
        null,
        entries::add);
    Files.deleteIfExists(temporaryFile);
    try (SegmentedRaftLogOutputStream output =
        new SegmentedRaftLogOutputStream(
            temporaryFile.toFile(),
            false,
            Long.MAX_VALUE,
            1 << 20,
            ByteBuffer.allocate(RaftOptions.MAX_ENTRY_BYTES + 8))) {
      for (LogEntryProto entry : entries) {
        output.write(
            entry.hasConfigurationEntry()
                ? entry.toBuilder().setConfigurationEntry(configuration).build()
                : entry);
      }
    }
    DurableFiles.syncFile(temporaryFile);
    renameDurably(temporaryFile, segment.getPath());
  }

  private static void renameDurably(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(target.resolveSibling("."));
  }
}
