package io.epochlog.connector.kafka.sink;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A connection's transactional id names its sink and vnodes, in case its claim record is lost. */
final class TransactionalId {
  private TransactionalId() {}

  static String createId(String prefix, SinkClaim claim) {
    return "%s%s_%s_%s_%s"
        .formatted(
            prefix,
            claim.sinkId(),
            claim.vnodes().start(),
            claim.vnodes().end(),
            UUID.randomUUID());
  }

  /** Returns the vnodes of {@code id}, if it belongs to a connection of {@code sinkId}. */
  static Optional<VnodeRange> findVnodes(String id, SinkId sinkId) {
    Matcher matcher =
        Pattern.compile(Pattern.quote(sinkId.toString()) + "_(\\d{1,9})_(\\d{1,9})_[^_]+$")
            .matcher(id);
    return matcher.find()
        ? Optional.of(
            new VnodeRange(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2))))
        : Optional.empty();
  }
}
