package io.epochlog.connector.generator;

import static io.epochlog.core.schema.ColumnType.FLOAT32;
import static io.epochlog.core.schema.ColumnType.INT16;
import static io.epochlog.core.schema.ColumnType.INT32;
import static io.epochlog.core.schema.ColumnType.INT64;
import static io.epochlog.core.schema.ColumnType.INT8;
import static io.epochlog.core.schema.ColumnType.STRING;
import static io.epochlog.core.schema.ColumnType.TIMESTAMP;
import static io.epochlog.core.schema.ColumnType.UUID;

import java.util.List;
import java.util.stream.IntStream;

/** The benchmark row. Its distributions are specified in docs/generator.md. */
final class CardEventColumns {
  private static final int MERCHANT_COLUMN = 4;
  private static final int TERMINAL_ID_BYTES = 8;

  /** An upstream counter is shared by about this many vnodes, so each vnode sees gaps. */
  private static final int SOURCE_SEQUENCE_STRIDE = 10;

  private static final BucketSampler MERCHANTS = BucketSampler.createZipf(1_000_000, 0.99, 1);
  private static final BucketSampler BINS = BucketSampler.createZipf(20_000, 1, 1);
  private static final int[] SCORE_BITS =
      IntStream.rangeClosed(0, 100)
          .map(percent -> Float.floatToRawIntBits(percent / 100f))
          .toArray();
  private static final ColumnFiller CURRENCIES = createCodes(30, 1, 999);
  private static final ColumnFiller MERCHANT_CATEGORIES = createCodes(300, 1, 9_999);
  private static final ColumnFiller COUNTRIES = createCodes(60, 1, 899);
  private static final ColumnFiller ACQUIRERS = createCodes(500, 100_000, 900_000);
  private static final List<String> ENUMERATION_NAMES =
      List.of(
          "card_present",
          "card_brand",
          "card_type",
          "channel",
          "entry_mode",
          "verification_method",
          "transaction_type",
          "response_code");
  private static final List<ColumnFiller> ENUMERATIONS =
      IntStream.of(2, 3, 4, 5, 6, 7, 8, 10)
          .mapToObj(valueCount -> createCategories(IntStream.range(0, valueCount).toArray()))
          .toList();

  private CardEventColumns() {}

  static RowLayout createLayout() {
    RowLayout layout =
        new RowLayout(List.of("card_token"))
            .addColumn("card_token", UUID, NumberFillers::fillKeyTokens)
            .addColumn("event_id", UUID, NumberFillers::fillEventIds)
            .addColumn("source_sequence", INT64, CardEventColumns::fillSourceSequences)
            .addColumn("event_time", TIMESTAMP, NumberFillers::fillEventTimes)
            .addColumn("merchant_id", INT64, CardEventColumns::fillMerchantIds)
            .addColumn("terminal_id", STRING, TERMINAL_ID_BYTES, CardEventColumns::fillTerminalIds)
            .addColumn("amount_cents", INT64, NumberFillers::fillAmounts)
            .addColumn("currency", INT16, CURRENCIES)
            .addColumn("mcc", INT16, MERCHANT_CATEGORIES)
            .addColumn("merchant_country", INT16, COUNTRIES)
            .addColumn("issuer_country", INT16, COUNTRIES)
            .addColumn("bin", INT32, CardEventColumns::fillBins)
            .addColumn("acquirer_id", INT32, ACQUIRERS);
    for (int index = 0; index < ENUMERATIONS.size(); index++) {
      layout.addColumn(ENUMERATION_NAMES.get(index), INT8, ENUMERATIONS.get(index));
    }
    layout.addColumn("authorization_code", INT32, NumberFillers.createUniform(1_000_000));
    layout.addColumn("client_ip", INT32, CardEventColumns::fillClientAddresses);
    for (int feature = 1; feature <= 5; feature++) {
      layout.addColumn("feature_" + feature, FLOAT32, NumberFillers::fillNormalFloats);
    }
    return layout.addColumn("feature_6", FLOAT32, CardEventColumns::fillRoundedScores);
  }

  /** Returns a filler of {@code valueCount} distinct codes scattered over {@code range} numbers. */
  private static ColumnFiller createCodes(int valueCount, int minimum, int range) {
    return createCategories(
        IntStream.iterate(0, attempt -> attempt + 1)
            .map(
                attempt ->
                    minimum
                        + (int) RowSpan.reduceToRange(RowSpan.deriveBits(range, attempt), range))
            .distinct()
            .limit(valueCount)
            .toArray());
  }

  /** Returns a filler that picks {@code values[rank]} with weight {@code 1 / (rank + 1)}. */
  private static ColumnFiller createCategories(int[] values) {
    double[] weights =
        IntStream.rangeClosed(1, values.length).mapToDouble(rank -> 1.0 / rank).toArray();
    double totalWeight = BucketSampler.sumWeights(weights);
    // At least 8 slots per value give the rarest value a slot, and keep the tables in the L1 cache.
    int tableBits = Math.max(8, Integer.SIZE - Integer.numberOfLeadingZeros(8 * values.length));
    int[] table = new int[1 << tableBits];
    int rank = 0;
    double cumulativeWeight = weights[0];
    for (int slot = 0; slot < table.length; slot++) {
      while (cumulativeWeight < (slot + 0.5) / table.length * totalWeight) {
        cumulativeWeight += weights[++rank];
      }
      table[slot] = values[rank];
    }
    return (span, column) -> lookUpValues(span, column, table);
  }

  /** Fills a column with random elements of {@code table}, whose length is a power of two. */
  private static void lookUpValues(RowSpan span, int column, int[] table) {
    long[] vector = span.getLongVector(column);
    long[] bits = span.drawBits(column);
    int shift = Long.SIZE - Integer.numberOfTrailingZeros(table.length);
    for (int index = 0; index < span.rowCount(); index++) {
      // The mask lets the compiler omit the range check.
      vector[span.firstRow() + index] = table[(int) (bits[index] >>> shift) & (table.length - 1)];
    }
  }

  private static void fillSourceSequences(RowSpan span, int column) {
    long[] values = span.scratch().values();
    System.arraycopy(span.batch().getSequences(), span.firstRow(), values, 0, span.rowCount());
    long[] bits = span.drawBits(column);
    for (int index = 0; index < span.rowCount(); index++) {
      long offset = RowSpan.reduceToRange(bits[index], SOURCE_SEQUENCE_STRIDE);
      values[index] = values[index] * SOURCE_SEQUENCE_STRIDE + offset;
    }
    span.storeValues(values, column, 0);
  }

  private static void fillMerchantIds(RowSpan span, int column) {
    long[] values = span.drawSamples(MERCHANTS, column);
    span.drawEntityBits(values, column, values);
    for (int index = 0; index < span.rowCount(); index++) {
      values[index] >>>= 24;
    }
    span.storeValues(values, column, 0);
  }

  private static void fillTerminalIds(RowSpan span, int column) {
    long[] values = span.scratch().values();
    System.arraycopy(
        span.getLongVector(MERCHANT_COLUMN), span.firstRow(), values, 0, span.rowCount());
    long[] bits = span.drawBits(column);
    for (int index = 0; index < span.rowCount(); index++) {
      long merchantId = values[index];
      long terminalCount = 2 + RowSpan.reduceToRange(merchantId << 24, 31);
      values[index] = merchantId * 32 + RowSpan.reduceToRange(bits[index], terminalCount);
    }
    span.drawEntityBits(values, column, values);
    for (int index = 0; index < span.rowCount(); index++) {
      values[index] = RowSpan.reduceToRange(values[index], 100_000_000);
    }
    TextFillers.storeEightDigits(span, column, values);
  }

  private static void fillBins(RowSpan span, int column) {
    long[] vector = span.getLongVector(column);
    long[] ranks = span.drawSamples(BINS, column);
    for (int index = 0; index < span.rowCount(); index++) {
      // The multiplier is coprime to the modulus, so ranks map to distinct six-digit numbers.
      vector[span.firstRow() + index] = 100_000 + ranks[index] * 556_231 % 900_000;
    }
  }

  private static void fillClientAddresses(RowSpan span, int column) {
    long[] bits = span.drawBits(column);
    for (int index = 0; index < span.rowCount(); index++) {
      long presentMask = (RowSpan.reduceToRange(bits[index], 100) - 40) >> 63;
      bits[index] = ((bits[index] << 32) >> 32) & presentMask;
    }
    span.storeValues(bits, column, 0);
  }

  private static void fillRoundedScores(RowSpan span, int column) {
    long[] vector = span.getLongVector(column);
    long[] bits = span.drawBits(column);
    for (int index = 0; index < span.rowCount(); index++) {
      vector[span.firstRow() + index] = SCORE_BITS[(int) RowSpan.reduceToRange(bits[index], 101)];
    }
  }
}
