package io.epochlog.connector.file;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates sources of type {@code file}. */
public final class FileSourceFactory implements SourceFactory {
  @Override
  public String getType() {
    return "file";
  }

  @Override
  public boolean canRetractWholeRows() {
    return false;
  }

  @Override
  public Source createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
    return createSource(options, schema, vnodeCount, Set.of());
  }

  @Override
  public Source createSource(
      ConnectorOptions options, Schema schema, int vnodeCount, Set<InputRequirement> requirements) {
    FileOptions parsed = FileOptions.parse(options);
    parsed.mapping().checkColumns(schema, List.of(FieldPath.VALUE_ROOT));
    return new FileSource(
        parsed, schema, requirements.contains(InputRequirement.FIXED_SPLIT_PER_KEY));
  }

  @Override
  public ConnectorOptions resolveOptions(ConnectorOptions options) {
    FileOptions parsed = FileOptions.parse(options);
    try {
      return FileSizes.recordSizes(options, FileFinder.findFiles(parsed), Map.of(), Map.of());
    } catch (IOException e) {
      // discoverSplits reports it, after a misspelled key that may be its cause.
      return options;
    }
  }

  @Override
  public SourceUpdate resolveUpdate(SourceState current, ConnectorOptions requested)
      throws IOException {
    return FileUpdate.resolveUpdate(current, requested);
  }

  @Override
  public Optional<String> findReplayedInput(
      SourceState other, ConnectorOptions options, List<String> splitIds) throws IOException {
    return FileIdentity.findReplayedFile(
        other, splitIds.stream().map(options.getBaseDirectory()::resolve).toList());
  }

  /** Every machine has the same files at the paths of the splits, or none. */
  @Override
  public Optional<String> findChangedInput(SourceState ended) {
    FileOptions options = FileOptions.parse(ended.options());
    for (Split split : ended.splits()) {
      Path file = options.baseDirectory().resolve(split.id());
      FileOffset offset = FileOffset.decode(split.offset()).withInferredSize(options.encoding());
      if (FileIdentity.isReplaced(
          file, options, offset.hasOtherChangeTime(file) ? offset.requireVerification() : offset)) {
        return Optional.of(FileIdentity.describeReplacement(file));
      }
      ChangeDetector changes = new ChangeDetector(file, options, null);
      if (changes.hasGrown(offset)) {
        FileChangedException growth = changes.createGrowthError(offset, offset.fileSizeBytes());
        return Optional.of(
            "%s, line %d: %s".formatted(file, growth.getLineNumber(), growth.getMessage()));
      }
    }
    return Optional.empty();
  }

  private static final class FileSource implements Source {
    private record KeyScan(Set<String> files, Set<String> acceptedFiles) {}

    private final FileOptions options;
    private final Schema schema;
    private final boolean needsFixedSplits;
    private volatile MemoryAccount account = MemoryAccount.UNLIMITED;
    private KeyScan lastScan = new KeyScan(Set.of(), Set.of());
    private Optional<String> sharedKey = Optional.empty();

    FileSource(FileOptions options, Schema schema, boolean needsFixedSplits) {
      this.needsFixedSplits = needsFixedSplits;
      this.options = options;
      this.schema = schema;
    }

    @Override
    public void setMemoryAccount(MemoryAccount newAccount) {
      account = newAccount;
    }

    @Override
    public List<String> discoverSplits() throws IOException {
      return FileFinder.findFiles(options);
    }

    @Override
    public void checkInput() throws IOException {
      if (needsFixedSplits) {
        refuseConflict(scanKeys(discoverSplits(), Set.of()));
      }
    }

    @Override
    public Optional<String> findSharedKey(List<String> splitIds) throws IOException {
      return findSharedKey(splitIds, Set.of());
    }

    /** A sink that checks key order may have started after the rows that earlier files share. */
    @Override
    public void checkAddedSplits(List<String> previousIds, List<String> addedIds)
        throws IOException {
      if (isPartitionedByKey()) {
        refuseConflict(
            findSharedKey(
                Stream.concat(previousIds.stream(), addedIds.stream()).toList(),
                needsFixedSplits ? Set.of() : Set.copyOf(previousIds)));
      }
    }

    private static void refuseConflict(Optional<String> conflict) {
      if (conflict.isPresent()) {
        throw new InvalidOptionException("partitioned_by_key", conflict.get());
      }
    }

    private Optional<String> findSharedKey(List<String> splitIds, Set<String> acceptedIds)
        throws IOException {
      Map<Boolean, List<String>> idsByExistence =
          splitIds.stream()
              .collect(
                  Collectors.partitioningBy(
                      id -> Files.exists(options.baseDirectory().resolve(id))));
      List<String> deletedIds = idsByExistence.getOrDefault(false, List.of());
      if (!deletedIds.isEmpty() && !options.trustsDeletedFiles()) {
        return Optional.of(
            "file %s no longer exists, so its keys cannot be compared with those of the other files; restore it, or set trust_deleted_files: true in the source if no key is in two of the job's files"
                .formatted(deletedIds.getFirst()));
      }
      return scanKeys(idsByExistence.getOrDefault(true, List.of()), acceptedIds);
    }

    /** One command may ask several times about the same files. */
    private synchronized Optional<String> scanKeys(List<String> files, Set<String> acceptedFiles)
        throws IOException {
      KeyScan scan = new KeyScan(Set.copyOf(files), acceptedFiles);
      if (!lastScan.equals(scan)) {
        sharedKey = FileKeyCheck.findSharedKey(this, schema, files, acceptedFiles);
        lastScan = scan;
      }
      return sharedKey;
    }

    @Override
    public boolean isPartitionedByKey() {
      return options.partitionedByKey();
    }

    @Override
    public SourceReader createReader(List<Split> splits) {
      return new FileSourceReader(options, schema, splits, account);
    }
  }
}
