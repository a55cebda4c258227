package io.epochlog.cli.verify;

import io.epochlog.connector.digest.DigestAccumulator;
import io.epochlog.connector.digest.DigestTable;
import io.epochlog.connector.digest.VnodeDigest;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.KeyHasher;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Compares the digests of a {@code digest} sink with those of regenerated rows. */
public final class DigestChecker {
  private DigestChecker() {}

  /** Checks the digest table in every shard of {@code database}. */
  public static CheckResult checkTable(
      SinkDatabase database, String table, RowGenerator generator, long[] expectedRowCounts)
      throws SQLException {
    return checkDigests(readDigests(database, table), generator, expectedRowCounts);
  }

  /** Checks only {@code vnodes}, so that several machines can share the work. */
  static CheckResult checkPart(
      SinkDatabase database,
      String table,
      RowGenerator generator,
      long[] expectedRowCounts,
      VnodeRange vnodes)
      throws SQLException {
    long[] partRowCounts = new long[expectedRowCounts.length];
    Arrays.setAll(partRowCounts, vnode -> vnodes.contains(vnode) ? expectedRowCounts[vnode] : 0);
    return checkDigests(
        readDigests(database, table).subMap(vnodes.start(), vnodes.end()),
        generator,
        partRowCounts);
  }

  private static SortedMap<Integer, VnodeDigest> readDigests(SinkDatabase database, String table)
      throws SQLException {
    SortedMap<Integer, VnodeDigest> digests = new TreeMap<>();
    for (String url : database.urls()) {
      try (Connection connection = database.openConnection(url)) {
        DigestTable.readDigests(connection, table)
            .forEach((vnode, digest) -> digests.merge(vnode, digest, VnodeDigest::addSpan));
      }
    }
    return digests;
  }

  /** Checks digests by vnode, on all processors. {@code expectedRowCounts} is indexed by vnode. */
  public static CheckResult checkDigests(
      Map<Integer, VnodeDigest> digests, RowGenerator generator, long[] expectedRowCounts) {
    IntStream unknownVnodes =
        digests.keySet().stream()
            .mapToInt(Integer::intValue)
            .filter(vnode -> vnode < 0 || vnode >= expectedRowCounts.length);
    List<String> problems =
        IntStream.concat(IntStream.range(0, expectedRowCounts.length), unknownVnodes)
            .parallel()
            .mapToObj(vnode -> findProblem(vnode, digests, generator, expectedRowCounts))
            .flatMap(Optional::stream)
            .toList();
    return new CheckResult(
        digests.values().stream().mapToLong(VnodeDigest::rowCount).sum(), problems);
  }

  static int chooseBatchRowCount(RowGenerator generator) {
    return Math.clamp((1 << 20) / generator.getEstimatedRowBytes(), 1, 2048);
  }

  private static Optional<String> findProblem(
      int vnode, Map<Integer, VnodeDigest> digests, RowGenerator generator, long[] rowCounts) {
    VnodeDigest actual = digests.getOrDefault(vnode, VnodeDigest.EMPTY);
    long expectedRowCount = vnode >= 0 && vnode < rowCounts.length ? rowCounts[vnode] : 0;
    if (actual.rowCount() != expectedRowCount) {
      return Optional.of(
          "vnode %d: expected %d rows, found %d"
              .formatted(vnode, expectedRowCount, actual.rowCount()));
    }
    return actual.equals(computeDigest(generator, vnode, expectedRowCount))
        ? Optional.empty()
        : Optional.of("vnode " + vnode + ": the digest differs, so a row is altered or reordered");
  }

  private static VnodeDigest computeDigest(RowGenerator generator, int vnode, long rowCount) {
    DigestAccumulator accumulator = new DigestAccumulator(new VnodeRange(vnode, vnode + 1));
    InputRows.ofGenerator(generator).generateBatches(vnode, rowCount, accumulator::addRows);
    return accumulator.takeDigest(vnode);
  }

  /** Checks the digests of a job that hashes the keys of each split to a part of its vnodes. */
  public static CheckResult checkSplits(
      SinkDatabase database, String table, InputRows input, long[] splitRowCounts, int vnodeCount)
      throws SQLException {
    Map<Integer, VnodeDigest> digests = readDigests(database, table);
    int splitCount = splitRowCounts.length;
    VnodeRange allVnodes = new VnodeRange(0, vnodeCount);
    List<String> problems =
        IntStream.range(0, splitCount)
            .parallel()
            .flatMap(
                split -> {
                  VnodeRange vnodes = allVnodes.getPart(split, splitCount);
                  DigestAccumulator expected =
                      hashSplit(input, split, splitRowCounts[split], vnodes);
                  return IntStream.range(vnodes.start(), vnodes.end())
                      .filter(
                          vnode ->
                              !expected
                                  .takeDigest(vnode)
                                  .equals(digests.getOrDefault(vnode, VnodeDigest.EMPTY)));
                })
            .mapToObj(vnode -> "vnode " + vnode + ": the row count or the digest differs")
            .toList();
    return new CheckResult(
        digests.values().stream().mapToLong(VnodeDigest::rowCount).sum(), problems);
  }

  /** Assigns vnodes and sequences as the split's writer does. */
  private static DigestAccumulator hashSplit(
      InputRows input, int split, long rowCount, VnodeRange vnodes) {
    DigestAccumulator accumulator = new DigestAccumulator(vnodes);
    KeyHasher hasher = new KeyHasher(input.generator().getSchema());
    long[] nextSequences = new long[vnodes.getSize()];
    input.generateBatches(
        split,
        rowCount,
        rows -> {
          for (int row = 0; row < rows.getRowCount(); row++) {
            int vnode = hasher.computeVnode(rows, row, vnodes);
            rows.getVnodes()[row] = vnode;
            rows.getSequences()[row] = nextSequences[vnode - vnodes.start()]++;
          }
          accumulator.addRows(rows);
        });
    return accumulator;
  }
}
