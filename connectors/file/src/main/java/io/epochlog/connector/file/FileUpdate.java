package io.epochlog.connector.file;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Locations;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.client.connector.Split;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Resolves a change of a file source's options. */
final class FileUpdate {
  private FileUpdate() {}

  static SourceUpdate resolveUpdate(SourceState current, ConnectorOptions requested)
      throws IOException {
    FileOptions stored = FileOptions.parse(current.options());
    FileOptions updated = FileOptions.parse(requested);
    for (Split split : current.splits()) {
      checkOffset(split, stored, updated);
      checkNotReplaced(split, stored);
    }
    // Split ids are relative to the stored directory, wherever the job file is now.
    Path base = stored.baseDirectory();
    List<String> splitIds = new ArrayList<>(current.getSplitIds());
    List<String> addedIds = findAddedFiles(current, findMatchingFiles(current, stored, updated));
    splitIds.addAll(addedIds);
    return new SourceUpdate(
        FileSizes.recordSizes(
            stored.recordEncodings(requested).withBaseDirectory(base),
            splitIds,
            stored.fileSizes(),
            stored.fileFingerprints()),
        addedIds);
  }

  private static void checkOffset(Split split, FileOptions stored, FileOptions updated)
      throws IOException {
    FileOffset offset = FileOffset.decode(split.offset());
    long lineCount = offset.position().lineCount();
    if (offset.finished() || lineCount == 0) {
      return;
    }
    Path file = stored.baseDirectory().resolve(split.id());
    if (updated.getFormat(file) != stored.getFormat(file)) {
      throw createRefusal("format", file, lineCount, "convert the rest of the file");
    }
    if (updated.skipLineCount() >= lineCount) {
      throw createRefusal("skip_lines", file, lineCount, "delete the later lines to skip");
    }
    if (!updated.encoding().equals(stored.encoding())
        && !FileIdentity.beginsWith(file, updated.encoding(), offset.position())) {
      throw createRefusal("encoding", file, lineCount, "convert the rest of the file");
    }
  }

  private static InvalidOptionException createRefusal(
      String key, Path file, long lineCount, String advice) {
    return new InvalidOptionException(
        key,
        "cannot change, because the first %d lines of %s are saved and would read differently; %s instead"
            .formatted(lineCount, file, advice));
  }

  /** The new content would never be read, because the job knows a file by its path. */
  private static void checkNotReplaced(Split split, FileOptions stored) {
    Path file = stored.baseDirectory().resolve(split.id());
    if (FileIdentity.isReplaced(
        file, stored, FileOffset.decode(split.offset()).withInferredSize(stored.encoding()))) {
      throw new InvalidOptionException("path", FileIdentity.describeReplacement(file));
    }
  }

  /** Lists {@code path} from the present directory of the job file, and keys it by real path. */
  private static Map<Path, Path> findMatchingFiles(
      SourceState current, FileOptions stored, FileOptions updated) throws IOException {
    if (!updated.patterns().equals(stored.patterns())) {
      Map<Path, Path> files = indexByRealPath(updated, FileFinder.findFiles(updated));
      checkUnfinishedFilesMatch(current, files.keySet());
      return files;
    }
    // Finished files may have been deleted, and this machine need not have the others.
    Map<Path, Path> files = indexByRealPath(updated, FileFinder.findRemainingFiles(updated));
    Map<Path, Path> storedFiles = indexByRealPath(stored, FileFinder.findRemainingFiles(stored));
    Set<Path> knownPaths = listKnownPaths(current);
    if (files.keySet().equals(storedFiles.keySet())) {
      // An earlier update may have added files from another copy of this directory.
      removeCopies(
          current,
          stored,
          files,
          knownPaths,
          original -> !storedFiles.containsKey(original) && Files.exists(original));
      return files;
    }
    if (files.isEmpty() && !knownPaths.containsAll(storedFiles.keySet())) {
      // The job file has moved away from new input, so this fails with the directory's name.
      FileFinder.findFiles(updated);
    }
    Set<Path> matchedPaths = new HashSet<>(files.keySet());
    matchedPaths.addAll(removeCopies(current, stored, files, knownPaths, _ -> true));
    if (!knownPaths.containsAll(files.keySet())) {
      checkUnfinishedFilesMatch(current, matchedPaths);
    }
    return files;
  }

  /**
   * Removes the files that were copied or moved along with the job file.
   *
   * @return the real paths of their originals
   */
  private static Set<Path> removeCopies(
      SourceState current,
      FileOptions stored,
      Map<Path, Path> filesByRealPath,
      Set<Path> knownPaths,
      Predicate<Path> mayBeOriginal)
      throws IOException {
    ListMultimap<Path, Path> candidatesByName = ArrayListMultimap.create();
    filesByRealPath.forEach(
        (realPath, file) -> {
          if (!knownPaths.contains(realPath)) {
            candidatesByName.put(file.getFileName(), realPath);
          }
        });
    Set<Path> originals = new HashSet<>();
    for (Split split : current.splits()) {
      Path original = stored.baseDirectory().normalize().resolve(split.id());
      for (Path candidate : candidatesByName.get(original.getFileName())) {
        if (mayBeOriginal.test(Locations.resolvePath(original))
            && FileIdentity.isCopy(
                candidate,
                original,
                stored,
                FileOffset.decode(split.offset()).withInferredSize(stored.encoding()))) {
          filesByRealPath.remove(candidate);
          originals.add(Locations.resolvePath(original));
        }
      }
    }
    return originals;
  }

  private static Set<Path> listKnownPaths(SourceState current) {
    Path base = current.options().getBaseDirectory().normalize();
    return current.getSplitIds().stream()
        .map(id -> Locations.resolvePath(base.resolve(id)))
        .collect(Collectors.toSet());
  }

  private static void checkUnfinishedFilesMatch(SourceState current, Set<Path> matchedPaths) {
    for (Split split : current.splits()) {
      Path file = current.options().getBaseDirectory().normalize().resolve(split.id());
      if (!matchedPaths.contains(Locations.resolvePath(file))
          && !FileOffset.decode(split.offset()).finished()) {
        throw new InvalidOptionException(
            "path",
            "must still match %s, because it has not been read to its end; if it was moved, link that path to it"
                .formatted(file));
      }
    }
  }

  private static Map<Path, Path> indexByRealPath(FileOptions options, List<String> splitIds) {
    Map<Path, Path> filesByRealPath = new LinkedHashMap<>();
    for (String id : splitIds) {
      Path file = options.baseDirectory().resolve(id).normalize();
      filesByRealPath.put(Locations.resolvePath(file), file);
    }
    return filesByRealPath;
  }

  private static List<String> findAddedFiles(SourceState current, Map<Path, Path> filesByRealPath)
      throws IOException {
    Path base = current.options().getBaseDirectory().normalize();
    filesByRealPath.keySet().removeAll(listKnownPaths(current));
    List<Path> addedFiles = List.copyOf(filesByRealPath.values());
    Optional<String> replayed = FileIdentity.findReplayedFile(current, addedFiles);
    if (replayed.isPresent()) {
      throw new InvalidOptionException(
          "path",
          "would add %s; leave it out, or delete those lines from it".formatted(replayed.get()));
    }
    return addedFiles.stream().map(file -> FileFinder.formatSplitId(base, file)).toList();
  }
}
