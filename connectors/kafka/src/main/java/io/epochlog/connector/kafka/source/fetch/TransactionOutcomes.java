package io.epochlog.connector.kafka.source.fetch;

import com.google.common.collect.Sets;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The operator's statements about transactions whose markers Kafka has omitted. Each id is {@code
 * PRODUCER_ID/EPOCH}.
 */
public record TransactionOutcomes(Set<String> committedIds, Set<String> abortedIds) {
  static final String COMMITTED = "committed_transactions";
  static final String ABORTED = "aborted_transactions";

  public static TransactionOutcomes parse(ConnectorOptions options) {
    Set<String> committedIds = parseIds(options, COMMITTED);
    Set<String> abortedIds = parseIds(options, ABORTED);
    Set<String> commonIds = Sets.intersection(committedIds, abortedIds);
    if (!commonIds.isEmpty()) {
      throw new InvalidOptionException(ABORTED, "%s also lists %s".formatted(COMMITTED, commonIds));
    }
    return new TransactionOutcomes(committedIds, abortedIds);
  }

  /** Returns whether the records of that producer epoch are committed, if a statement says so. */
  Optional<Boolean> findOutcome(long producerId, int producerEpoch) {
    if (committedIds.isEmpty() && abortedIds.isEmpty()) {
      return Optional.empty();
    }
    String id = new OpenTransaction(producerId, producerEpoch, 0, -1).formatId();
    return committedIds.contains(id) || abortedIds.contains(id)
        ? Optional.of(committedIds.contains(id))
        : Optional.empty();
  }

  private static Set<String> parseIds(ConnectorOptions options, String key) {
    List<String> ids = options.getList(key);
    for (String id : ids) {
      if (!id.matches("(0|[1-9]\\d*)/(0|[1-9]\\d*)")) {
        throw new InvalidOptionException(key, "expected PRODUCER_ID/EPOCH, but got \"" + id + "\"");
      }
    }
    return Set.copyOf(ids);
  }
}
