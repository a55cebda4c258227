package io.epochlog.client.consumer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.AcceptedLoss;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text of a position: the consumer's id, {@code .HISTORY} after an accepted loss of
 * checkpoints, and {@code /START-END@EPOCH} for each run of vnodes. The fingerprint of the highest
 * epoch's checkpoint may follow in the form of an empty run, which release 0.4.0 ignores, and then
 * an {@link OpenEpoch}.
 */
final class Positions {
  private static final Pattern RUN_PATTERN = Pattern.compile("(\\d{1,5})-(\\d{1,5})@(\\d{1,18})");

  private static final Pattern ORIGIN_PATTERN = Pattern.compile("(.*?)(?:\\.(\\d{1,18}))?");

  private static final String FINGERPRINT_PREFIX = "/0-0@";

  /** Leaves at most the 18 digits of an epoch. */
  private static final int FINGERPRINT_SHIFT = 5;

  private static final String LOST_POSITION_MESSAGE =
      "position %s is in checkpoints that the coordinators have lost, and the log %s; restore the application's output and positions from a backup that is not later than the coordinators' backup, or rebuild the output with a new consumer";

  private Positions() {}

  static String formatPosition(String sinkId, long historyId, TruncationPoints points) {
    StringBuilder text = new StringBuilder(historyId == 0 ? sinkId : sinkId + "." + historyId);
    int firstVnode = points.getVnodes().getStart();
    int runStart = 0;
    for (int index = 1; index <= points.getEpochsCount(); index++) {
      if (index == points.getEpochsCount()
          || points.getEpochs(index) != points.getEpochs(runStart)) {
        text.append('/').append(firstVnode + runStart).append('-').append(firstVnode + index);
        text.append('@').append(points.getEpochs(runStart));
        runStart = index;
      }
    }
    return text.toString();
  }

  static String formatFingerprint(long fingerprint) {
    return fingerprint == 0 ? "" : FINGERPRINT_PREFIX + shortenFingerprint(fingerprint);
  }

  static long shortenFingerprint(long fingerprint) {
    return fingerprint >>> FINGERPRINT_SHIFT;
  }

  /** Returns the epoch whose fingerprint {@code position} has, if it has one. */
  static OptionalLong findFingerprintEpoch(String position) {
    int index = position.indexOf(FINGERPRINT_PREFIX);
    return RUN_PATTERN
        .matcher(position.substring(0, Math.max(0, index)))
        .results()
        .mapToLong(run -> Long.parseLong(run.group(3)))
        .max();
  }

  static boolean isPosition(String text) {
    List<String> parts = Splitter.on('/').splitToList(text.strip());
    return parts.size() > 1
        && CharMatcher.whitespace().matchesNoneOf(parts.get(0))
        && parts.stream().skip(1).allMatch(RUN_PATTERN.asMatchPredicate());
  }

  /**
   * Returns the highest epoch that {@code positions} give each of {@code vnodes}, or -1 for none.
   */
  static long[] parseEpochs(Collection<String> positions, String sinkId, VnodeRange vnodes) {
    long[] epochs = new long[vnodes.getSize()];
    Arrays.fill(epochs, -1);
    for (String position : positions) {
      checkArgument(isPosition(position), "\"%s\" is not a reader's position", position);
      checkArgument(
          matchOrigin(position).group(1).equals(sinkId),
          "position %s belongs to another consumer; this one has the id %s",
          position,
          sinkId);
      for (MatchResult run : RUN_PATTERN.matcher(position).results().toList()) {
        int end = Math.min(Integer.parseInt(run.group(2)), vnodes.end());
        long epoch = Long.parseLong(run.group(3));
        for (int vnode = Math.max(Integer.parseInt(run.group(1)), vnodes.start());
            vnode < end;
            vnode++) {
          epochs[vnode - vnodes.start()] = Math.max(epochs[vnode - vnodes.start()], epoch);
        }
      }
    }
    return epochs;
  }

  /** Returns the id of the present history of a log with {@code losses}. */
  static long getHistoryId(List<AcceptedLoss> losses) {
    return losses.isEmpty() ? 0 : losses.get(losses.size() - 1).getNextHistoryId();
  }

  /** Returns the loss that has ended the history of {@code position}, unless that continues. */
  static Optional<AcceptedLoss> findEndingLoss(String position, List<AcceptedLoss> losses) {
    long historyId =
        Long.parseLong(Objects.requireNonNullElse(matchOrigin(position).group(2), "0"));
    long currentId = 0;
    for (AcceptedLoss loss : losses) {
      if (currentId == historyId) {
        return Optional.of(loss);
      }
      currentId = loss.getNextHistoryId();
    }
    checkArgument(currentId == historyId, LOST_POSITION_MESSAGE, position, "lacks its history");
    return Optional.empty();
  }

  /** Refuses a position of {@code vnodes} in lost checkpoints, whose epochs the log reuses. */
  static void checkHistory(
      String position,
      String sinkId,
      VnodeRange vnodes,
      List<AcceptedLoss> losses,
      Map<Long, Long> fingerprintsByEpoch) {
    long epoch = Longs.max(parseEpochs(List.of(position), sinkId, vnodes));
    // No loss is accepted after a restore of the whole cluster.
    Long fingerprint = fingerprintsByEpoch.get(epoch);
    checkArgument(
        fingerprint == null
            || findFingerprintEpoch(position).orElse(-1) != epoch
            || (fingerprint != 0
                && OpenEpoch.removeFromPosition(position).endsWith(formatFingerprint(fingerprint))),
        LOST_POSITION_MESSAGE,
        position,
        "has another checkpoint for epoch " + epoch);
    findEndingLoss(position, losses)
        .ifPresent(
            loss ->
                checkArgument(
                    epoch <= loss.getLastEpoch(),
                    LOST_POSITION_MESSAGE,
                    position,
                    "has continued after epoch " + loss.getLastEpoch()));
  }

  /** Refuses a position whose {@link OpenEpoch} is no checkpoint of the log. */
  static void checkOpenEpoch(String position, long headEpoch, Map<Long, Long> fingerprintsByEpoch) {
    OpenEpoch open = OpenEpoch.findInPosition(position).orElse(null);
    if (open != null) {
      checkArgument(
          open.epoch() <= headEpoch, LOST_POSITION_MESSAGE, position, "ends at epoch " + headEpoch);
      Long fingerprint = fingerprintsByEpoch.get(open.epoch());
      checkArgument(
          fingerprint == null || shortenFingerprint(fingerprint) == open.shortFingerprint(),
          LOST_POSITION_MESSAGE,
          position,
          "has another checkpoint for epoch " + open.epoch());
    }
  }

  private static Matcher matchOrigin(String position) {
    Matcher origin = ORIGIN_PATTERN.matcher(Splitter.on('/').splitToList(position.strip()).get(0));
    checkArgument(origin.matches(), "\"%s\" is not a reader's position", position);
    return origin;
  }
}
