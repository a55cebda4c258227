package io.epochlog.benchmarks.flink;

import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBuilder;
import java.nio.ByteBuffer;

/** The job's output: a payment, and the total of its card so far. */
public record Payment(long id, long card, long merchant, long amountCents, long totalCents) {
  private static final int CARD_BITS = 17;

  /** Returns the card of a payment. Each power of two of the cards gets an equal share of them. */
  static long computeCard(long id) {
    long bits = KeyHasher.mixBits(id);
    return bits >>> (Long.SIZE - 1 - (int) ((bits & 0xFFFF) % CARD_BITS));
  }

  static Payment create(long id, long previousTotalCents) {
    long bits = KeyHasher.mixBits(~id);
    long amountCents = (bits >>> 32) % 20_000;
    return new Payment(
        id, computeCard(id), bits & 0xFFFF, amountCents, previousTotalCents + amountCents);
  }

  void setColumns(RowBuilder row) {
    row.setLong(0, card)
        .setLong(1, id)
        .setLong(2, merchant)
        .setLong(3, amountCents)
        .setLong(4, totalCents);
  }

  byte[] encodeValue() {
    return ByteBuffer.allocate(4 * Long.BYTES)
        .putLong(id)
        .putLong(merchant)
        .putLong(amountCents)
        .putLong(totalCents)
        .array();
  }
}
