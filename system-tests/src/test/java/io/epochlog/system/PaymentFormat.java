package io.epochlog.system;

import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * How a {@link PaymentStream} writes its records and how its job reads them.
 *
 * @param name names the job and its table
 * @param sourceOptions entries of the source's YAML flow mapping, each after a comma
 */
record PaymentFormat(String name, String sourceOptions, Encoder encoder) {
  /** Encodes a value with the fields {@code card_id}, {@code payments} of 1, and {@code amount}. */
  interface Encoder {
    byte[] encodePayment(String card, long amount);
  }

  /** Returns the formats that {@link KafkaToPostgresIT} runs side by side. */
  static List<PaymentFormat> listFormats() {
    return List.of(
        new PaymentFormat(
            TestCluster.JOB_NAME,
            "",
            (card, amount) ->
                "{\"card_id\": \"%s\", \"payments\": 1, \"amount\": %d}"
                    .formatted(card, amount)
                    .getBytes(StandardCharsets.UTF_8)));
  }
}
