package io.epochlog.coordinator.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.election.JoinRule;
import io.epochlog.coordinator.consensus.election.MemberState;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Raft files in a data directory. docs/coordinator.md describes the layout. */
public final class RaftDirectory implements Closeable {
  static final String STORAGE_DIRECTORY_NAME = "raft";

  private static final Logger LOG = LoggerFactory.getLogger(RaftDirectory.class);
  private static final Pattern TERM_LINE = Pattern.compile("(?m)^term=(\\d{1,18})$");

  /** Changes whenever a file of the log directory is created, renamed or deleted. */
  private record DirectoryVersion(List<String> fileNames, FileTime modificationTime) {}

  private final Membership membership;
  private final Path dataDirectory;
  private final Path logDirectory;
  private final Path termFile;
  private final SnapshotStore snapshots;
  private final CommitMarker commitMarker;
  private final MemberState initialState;
  private @Nullable DirectoryVersion syncedVersion;

  /** Creates the files, or checks and repairs them. */
  public RaftDirectory(Membership membership, Path dataDirectory) throws IOException {
    this.membership = membership;
    this.dataDirectory = dataDirectory;
    Path groupDirectory = getStorageDirectory().resolve(membership.computeGroupId().toString());
    logDirectory = groupDirectory.resolve("current");
    termFile = logDirectory.resolve("raft-meta");
    prepareDirectories(groupDirectory);
    snapshots =
        new SnapshotStore(groupDirectory.resolve("sm"), groupDirectory.resolve("snapshot.tmp"));
    commitMarker = new CommitMarker(groupDirectory.resolve("commit-marker"));
    try {
      initialState = repairFiles(new FileRewriter(groupDirectory.resolve("rewrite.tmp")));
    } catch (IOException | RuntimeException failure) {
      commitMarker.close();
      throw failure;
    }
  }

  private void prepareDirectories(Path groupDirectory) throws IOException {
    DurableFiles.createDirectories(getStorageDirectory());
    if (listFiles(getStorageDirectory()).stream()
        .anyMatch(file -> file.toString().endsWith(GroupConverter.INCOMPLETE_SUFFIX))) {
      throw new IOException(
          "the conversion of %s was interrupted; run 'epochlog cluster convert-coordinator' again"
              .formatted(getStorageDirectory()));
    }
    if (!Files.exists(groupDirectory) && !listFiles(getStorageDirectory()).isEmpty()) {
      throw new IOException(
          "%s belongs to a group whose members are not %s; restore the ids in cluster.coordinators, or add members with 'epochlog cluster convert-coordinator'"
              .formatted(getStorageDirectory(), membership.addresses().keySet()));
    }
    DurableFiles.createDirectories(logDirectory);
    DurableFiles.createDirectories(groupDirectory.resolve("sm"));
    for (Path file : listFiles(groupDirectory)) {
      if (file.getFileName().toString().contains("tmp")) {
        MoreFiles.deleteRecursively(file, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    if (Files.deleteIfExists(getForceJoinFile())) {
      // One that was forgotten, or restored from a backup, must not override a later start.
      LOG.warn("Ignored {}; create it while the member is waiting", getForceJoinFile());
    }
    // Ratis's copy of the membership has no checksum, and the group id already fixes the members.
    Files.deleteIfExists(logDirectory.resolve("raft-meta.conf"));
  }

  private MemberState repairFiles(FileRewriter rewriter) throws IOException {
    Quarantine quarantine = new Quarantine(dataDirectory.resolve("damaged"));
    Optional<TermIndex> newest = snapshots.findNewestFile();
    while (newest.isPresent()) {
      commitMarker.advanceTo(newest.get());
      rewriter.rewriteFile(snapshots.getFile(newest.get()));
      try {
        snapshots.verifySnapshot(newest.get());
        break;
      } catch (CorruptDataException damage) {
        quarantine.moveFile(snapshots.getFile(newest.get()), "its checksum does not match");
        newest = snapshots.findNewestFile();
      }
    }
    snapshots.adoptNewestFile();
    TermIndex lastEntry =
        LogRepair.repairLog(logDirectory, snapshots.getPosition(), quarantine, rewriter);
    TermIndex committedEntry = commitMarker.getPosition();
    if (lastEntry.compareTo(committedEntry) < 0) {
      LOG.error(
          "Disk damage in {} has removed the committed entries {} to {}; another member must"
              + " supply them",
          dataDirectory,
          lastEntry.getIndex() + 1,
          committedEntry.getIndex());
    }
    long term =
        Math.max(readTerm(quarantine), Math.max(lastEntry.getTerm(), committedEntry.getTerm()));
    return new MemberState(term, false, false, lastEntry, committedEntry);
  }

  /** The file has no checksum. A term that is too low is raised by the peers' answers. */
  private long readTerm(Quarantine quarantine) throws IOException {
    if (!Files.exists(termFile)) {
      return 0;
    }
    Matcher line = TERM_LINE.matcher(new String(Files.readAllBytes(termFile), UTF_8));
    if (line.find()) {
      return Long.parseLong(line.group(1));
    }
    quarantine.moveFile(termFile, "it holds no term");
    return 0;
  }

  /** Records, before Ratis starts, that this member is in {@code term} and has used its vote. */
  public void writeTerm(long term) throws IOException {
    Properties fields = new Properties();
    fields.setProperty("term", Long.toString(term));
    fields.setProperty("votedFor", membership.self().value());
    StringWriter content = new StringWriter();
    fields.store(content, null);
    DurableFiles.replaceFile(termFile, content.toString().getBytes(UTF_8));
  }

  /**
   * Makes the names of the log files durable, which Ratis never does. The fsync is skipped when
   * nothing has changed, because on ext4 it forces a journal commit.
   */
  public synchronized void syncLogDirectory() throws IOException {
    FileTime modificationTime = Files.getLastModifiedTime(logDirectory);
    // The names cover two changes within one tick of the file system's clock.
    String[] fileNames = logDirectory.toFile().list();
    if (fileNames == null) {
      throw new IOException("cannot list " + logDirectory);
    }
    DirectoryVersion version = new DirectoryVersion(List.of(fileNames), modificationTime);
    if (!version.equals(syncedVersion)) {
      DurableFiles.syncDirectory(logDirectory);
      syncedVersion = version;
    }
  }

  /** Returns what the files held at the start. */
  public MemberState getInitialState() {
    return initialState;
  }

  public Path getStorageDirectory() {
    return dataDirectory.resolve(STORAGE_DIRECTORY_NAME);
  }

  /** Returns the file by which the operator overrides {@link JoinRule}, once. */
  public Path getForceJoinFile() {
    return dataDirectory.resolve("force-join");
  }

  public SnapshotStore getSnapshots() {
    return snapshots;
  }

  public CommitMarker getCommitMarker() {
    return commitMarker;
  }

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  @Override
  public void close() throws IOException {
    commitMarker.close();
  }
}
