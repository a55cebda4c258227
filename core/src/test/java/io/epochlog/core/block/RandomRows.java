package io.epochlog.core.block;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Random batches whose columns follow the distributions that trigger each encoding. */
final class RandomRows {
  static final Schema ALL_TYPES =
      new Schema(
          Stream.of(
                  "boolean int8 int16 int32 int64 float32 float64 decimal(18,2) decimal(38,4) string"
                      .concat(" bytes uuid date timestamp json")
                      .split(" ", -1))
              .map(name -> new Column(name, ColumnType.parse(name)))
              .toList(),
          List.of());

  private static final long[] EXTREMES = {
    0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, 0x7FF8000000000001L, 0x7FC00001L, 1L << 31, 1L << 56
  };

  private RandomRows() {}

  static RowBatch createBatch(long seed, int rowCount, VnodeRange vnodes) {
    Random random = new Random(seed);
    List<ValueWriter> writers = new ArrayList<>();
    for (int column = 0; column < ALL_TYPES.getColumnCount(); column++) {
      writers.add(createWriter(random, column));
    }
    double[] nullShares =
        random.ints(writers.size(), 0, 7).mapToDouble(i -> i > 3 ? 0 : i * i / 9.0).toArray();
    boolean sorted = random.nextBoolean();
    int operationCount = 1 + random.nextInt(4);
    RowBatch batch = new RowBatch(ALL_TYPES);
    for (int row = 0; row < rowCount; row++) {
      RowBuilder builder = batch.beginRow();
      for (int column = 0; column < writers.size(); column++) {
        if (random.nextDouble() >= nullShares[column]) {
          writers.get(column).writeValue(builder);
        }
      }
      int offset =
          sorted
              ? (int) ((long) row * vnodes.getSize() / rowCount)
              : random.nextInt(vnodes.getSize());
      builder.endRow(Operation.fromCode(random.nextInt(operationCount)), vnodes.start() + offset);
    }
    return batch;
  }

  private static ValueWriter createWriter(Random random, int column) {
    LongSupplier values = createDistribution(random);
    ColumnType type = ALL_TYPES.getColumn(column).type();
    int variant = random.nextInt(4);
    return switch (type.kind()) {
      case BOOLEAN -> row -> row.setBoolean(column, (values.getAsLong() & 1) == 1);
      case INT8 -> row -> row.setLong(column, (byte) values.getAsLong());
      case INT16 -> row -> row.setLong(column, (short) values.getAsLong());
      case INT32, DATE -> row -> row.setLong(column, values.getAsLong() << 32 >> 32);
      case INT64, TIMESTAMP -> row -> row.setLong(column, values.getAsLong());
      case FLOAT32 -> row -> row.setFloat(column, createFloat(values.getAsLong(), variant));
      case FLOAT64 -> row -> row.setDouble(column, createDouble(values.getAsLong(), variant));
      case DECIMAL -> row -> row.setDecimal(column, createDecimal(values.getAsLong(), type));
      case UUID ->
          row -> {
            long value = values.getAsLong();
            row.setUuid(
                column, new UUID(value * variant, variant == 3 ? values.getAsLong() : ~value));
          };
      case STRING, JSON, BYTES -> {
        int length = random.nextInt(random.nextBoolean() ? 20 : 80);
        yield row -> row.setBytes(column, createBytes(values.getAsLong(), variant, length));
      }
    };
  }

  private static LongSupplier createDistribution(Random random) {
    int shift = random.nextInt(64);
    long base = random.nextBoolean() ? 0 : random.nextLong() >> random.nextInt(64);
    long[] counter = {base};
    long[] entries = random.longs(1 + random.nextInt(1 << random.nextInt(10))).toArray();
    long factor = random.nextBoolean() ? 1000 : 1L << random.nextInt(64);
    LongSupplier regular =
        switch (random.nextInt(8)) {
          case 0 -> () -> base;
          case 1 -> () -> counter[0] += random.nextLong() >>> Math.max(shift, 40);
          case 2 -> () -> entries[random.nextInt(entries.length)] >> shift;
          case 3 -> () -> random.nextInt(5) < 3 ? base : random.nextLong() >> shift;
          case 4 -> () -> (random.nextLong() >> shift) * factor;
          case 5 -> () -> (counter[0] += random.nextInt(3)) * factor;
          case 6 -> () -> EXTREMES[random.nextInt(EXTREMES.length)];
          default -> () -> base + (random.nextLong() >>> shift);
        };
    return random.nextInt(3) > 0
        ? regular
        : () -> random.nextInt(100) == 0 ? random.nextLong() : regular.getAsLong();
  }

  private static float createFloat(long value, int variant) {
    return switch (variant) {
      case 0 -> Float.intBitsToFloat((int) value);
      case 1 -> (float) ((double) (value % 100_000) / 100);
      default -> (float) Math.sin((double) value);
    };
  }

  private static double createDouble(long value, int variant) {
    return switch (variant) {
      case 0 -> Double.longBitsToDouble(value);
      case 1 -> (double) value / 1000;
      default -> 3 * Math.sin((double) value);
    };
  }

  private static BigDecimal createDecimal(long value, ColumnType type) {
    BigInteger limit = BigInteger.TEN.pow(type.precision());
    return new BigDecimal(
        BigInteger.valueOf(value).pow(type.getLongVectorCount() * 2 - 1).remainder(limit),
        type.scale());
  }

  private static byte[] createBytes(long value, int variant, int length) {
    Random random = new Random(value);
    byte[] bytes = new byte[variant == 3 ? random.nextInt(4 * length + 1) : length];
    random.nextBytes(bytes);
    long digits = value;
    for (int index = bytes.length - 1; variant > 0 && index >= 0; index--) {
      int offset =
          variant == 1 ? Math.floorMod(digits, 10) : bytes[index] & ((1 << (length % 7)) - 1);
      bytes[index] = (byte) ((variant == 1 ? '0' : '@') + offset);
      digits /= 10;
    }
    return bytes;
  }

  private interface ValueWriter {
    void writeValue(RowBuilder row);
  }
}
