package io.epochlog.connector.kafka.source.topic;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The operator's statements about the transactions of one topic whose markers Kafka has omitted.
 * Each names a range of offsets, because an older producer has one epoch for many transactions.
 *
 * @param trustsMarkers whether only a proven omission stops a partition. The option is off by
 *     default, because Kafka 4.3 and 4.4 can omit a marker without a trace. Turn it on for brokers
 *     that have the fix (journal/bugs/kafka/omitted-marker-becomes-rows.md).
 */
public record TransactionOutcomes(String topic, List<Statement> statements, boolean trustsMarkers) {
  public static final String TRUST_MARKERS = "trust_transaction_markers";
  public static final String COMMITTED = "committed_transactions";
  public static final String ABORTED = "aborted_transactions";

  private static final Pattern ID =
      Pattern.compile("([^:]+):(\\d{1,9}):(\\d{1,18})-(\\d{1,18})/(\\d{1,18})");

  /** The outcome of one producer's records in a range, whose offsets are both inclusive. */
  public record Statement(
      int partition, long firstOffset, long lastOffset, long producerId, boolean isCommitted) {}

  public static TransactionOutcomes parse(ConnectorOptions options) {
    String topic = options.getString("topic");
    List<Statement> statements = new ArrayList<>();
    for (String key : List.of(COMMITTED, ABORTED)) {
      for (String id : options.getList(key)) {
        Matcher match = ID.matcher(id);
        if (!match.matches()) {
          throw new InvalidOptionException(
              key, "expected TOPIC:PARTITION:FIRST-LAST/PRODUCER_ID, but got \"" + id + "\"");
        }
        if (key.equals(ABORTED) && options.getList(COMMITTED).contains(id)) {
          throw new InvalidOptionException(key, COMMITTED + " also lists " + id);
        }
        if (match.group(1).equals(topic)) {
          statements.add(
              new Statement(
                  Integer.parseInt(match.group(2)),
                  Long.parseLong(match.group(3)),
                  Long.parseLong(match.group(4)),
                  Long.parseLong(match.group(5)),
                  key.equals(COMMITTED)));
        }
      }
    }
    return new TransactionOutcomes(
        topic, List.copyOf(statements), options.getBoolean(TRUST_MARKERS, false));
  }

  /** Returns the outcomes for a broker that writes every marker. */
  public TransactionOutcomes withTrustedMarkers() {
    return new TransactionOutcomes(topic, statements, true);
  }

  /** Returns the entry that states the outcome of {@code transaction}, which lacks its marker. */
  public String formatId(int partition, OpenTransaction transaction) {
    return "%s:%d:%d-%d/%d"
        .formatted(
            topic,
            partition,
            transaction.firstOffset(),
            transaction.nextEpochOffset() - 1,
            transaction.producerId());
  }

  /**
   * Returns whether the producer's batch at {@code offset} is committed, if a statement says so.
   */
  public Optional<Boolean> findOutcome(int partition, long producerId, long offset) {
    for (Statement statement : statements) {
      if (statement.partition() == partition
          && statement.producerId() == producerId
          && statement.firstOffset() <= offset
          && offset <= statement.lastOffset()) {
        return Optional.of(statement.isCommitted());
      }
    }
    return Optional.empty();
  }
}
