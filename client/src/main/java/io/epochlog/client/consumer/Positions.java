package io.epochlog.client.consumer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The text of a position: the consumer's id, and {@code /START-END@EPOCH} for each run of vnodes.
 */
final class Positions {
  private static final Pattern RUN_PATTERN = Pattern.compile("(\\d{1,5})-(\\d{1,5})@(\\d{1,18})");

  private Positions() {}

  static String formatPosition(String sinkId, TruncationPoints points) {
    StringBuilder text = new StringBuilder(sinkId);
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
      List<String> parts = Splitter.on('/').splitToList(position.strip());
      checkArgument(
          parts.get(0).equals(sinkId),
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
}
