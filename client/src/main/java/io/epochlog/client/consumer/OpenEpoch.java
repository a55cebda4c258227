package io.epochlog.client.consumer;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A checkpoint after a barrier, of which the application has some rows. It ends the text of a
 * position in the form of two empty vnode runs, which release 0.4.0 ignores.
 *
 * @param shortFingerprint a result of {@link Positions#shortenFingerprint}
 */
record OpenEpoch(long epoch, long shortFingerprint) {
  private static final Pattern PATTERN = Pattern.compile("/1-1@(\\d{1,18})/2-2@(\\d{1,18})$");

  static Optional<OpenEpoch> findInPosition(String position) {
    Matcher suffix = PATTERN.matcher(position.strip());
    return suffix.find()
        ? Optional.of(
            new OpenEpoch(Long.parseLong(suffix.group(1)), Long.parseLong(suffix.group(2))))
        : Optional.empty();
  }

  static String removeFromPosition(String position) {
    return PATTERN.matcher(position.strip()).replaceFirst("");
  }

  String formatSuffix() {
    return "/1-1@" + epoch + "/2-2@" + shortFingerprint;
  }
}
