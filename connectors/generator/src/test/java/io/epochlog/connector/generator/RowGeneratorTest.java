package io.epochlog.connector.generator;

import static io.epochlog.connector.generator.GeneratorFixtures.createSource;
import static io.epochlog.connector.generator.GeneratorFixtures.listValues;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochlog.core.block.BlockEncoder;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RowGeneratorTest {
  private static final int VNODE_COUNT = 4096;
  private static final int ROW_COUNT = 400_000;
  private static final RowBatch CARD_EVENTS = generateRows(ROW_COUNT, VNODE_COUNT);

  /** Generates the first {@code vnodeLimit} vnodes of a job. */
  private static RowBatch generateRows(long rowCount, int vnodeLimit, String... options) {
    GeneratorSource source = createSource(InstantSource.system(), VNODE_COUNT, options);
    RowBatch rows = new RowBatch(source.getGenerator().getSchema());
    for (int vnode = 0; vnode < vnodeLimit; vnode++) {
      int count = (int) Math.round(source.getSchedule().getShare(vnode) * (double) rowCount);
      source.getGenerator().appendRows(rows, vnode, 0, count);
    }
    return rows;
  }

  private static ColumnVector getColumn(String name) {
    return CARD_EVENTS.getColumn(CARD_EVENTS.getSchema().findColumnIndex(name));
  }

  private static LongStream streamValues(String name) {
    return LongStream.of(getColumn(name).getLongVector(0)).limit(CARD_EVENTS.getRowCount());
  }

  /** Returns the number of rows of each value, most frequent first. */
  private static List<Long> countFrequencies(LongStream values) {
    return values.boxed().collect(groupingBy(value -> value, counting())).values().stream()
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  private static double computeZipfShare(int topCount, int rankCount, double exponent) {
    double[] weights =
        IntStream.rangeClosed(1, rankCount).mapToDouble(r -> Math.pow(r, -exponent)).toArray();
    return Arrays.stream(weights, 0, topCount).sum() / BucketSampler.sumWeights(weights);
  }

  @ParameterizedTest
  @EnumSource
  void rowDependsOnlyOnSeedVnodeAndSequence(RowShape shape) {
    RowGenerator generator = new RowGenerator(GeneratorOptions.createUnlimited(7, shape), 16);
    RowBatch bulk = new RowBatch(generator.getSchema());
    generator.appendRows(bulk, 3, 1000, 5);
    RowBatch single = new RowBatch(generator.getSchema());
    generator.appendRows(single, 4, 1002, 1);
    new RowGenerator(GeneratorOptions.createUnlimited(7, shape), 16).appendRows(single, 3, 1002, 1);
    new RowGenerator(GeneratorOptions.createUnlimited(8, shape), 16).appendRows(single, 3, 1002, 1);
    RowBatch expected = new RowBatch(generator.getSchema());
    generator.appendExpectedRows(expected, single);

    assertThat(listValues(bulk, 2))
        .isEqualTo(listValues(single, 1))
        .isEqualTo(listValues(expected, 2))
        .isNotEqualTo(listValues(single, 0))
        .isNotEqualTo(listValues(single, 2));
  }

  @ParameterizedTest
  @CsvSource({
    "CARD_EVENT,128",
    "TINY,20",
    "FEATURES_1K,1024",
    "INCOMPRESSIBLE,128",
    "WIDE,1048576"
  })
  void shapeHasItsDocumentedSize(RowShape shape, int rowBytes) {
    RowGenerator generator = new RowGenerator(GeneratorOptions.createUnlimited(0, shape), 1);
    RowBatch rows = new RowBatch(generator.getSchema());
    generator.appendRows(rows, 0, 0, 2);

    assertThat(rows.getValueBytes(1)).isEqualTo(rowBytes);
  }

  @Test
  void cardsAndMerchantsFollowZipf() {
    assertZipf("card_token", 10_000_000, 0.8);
    assertZipf("merchant_id", 1_000_000, 0.99);
    assertThat(streamValues("merchant_id").max().orElseThrow()).isBetween(1L << 39, 1L << 40);
  }

  private static void assertZipf(String name, int rankCount, double exponent) {
    List<Long> frequencies = countFrequencies(streamValues(name));
    double topShare = frequencies.stream().limit(100).mapToDouble(f -> f).sum() / ROW_COUNT;
    assertThat(topShare).isCloseTo(computeZipfShare(100, rankCount, exponent), withinPercentage(3));
    double scale = ROW_COUNT * computeZipfShare(1, rankCount, exponent);
    double expectedDistinctCount =
        IntStream.rangeClosed(1, rankCount)
            .mapToDouble(rank -> -Math.expm1(-scale * Math.pow(rank, -exponent)))
            .sum();
    assertThat((double) frequencies.size()).isCloseTo(expectedDistinctCount, withinPercentage(1));
  }

  @Test
  void eachCardStaysInOneVnodeWithIncreasingTimes() {
    Map<UUID, Integer> vnodesByCard = new HashMap<>();
    ColumnVector times = getColumn("event_time");
    ColumnVector sourceSequences = getColumn("source_sequence");
    ColumnVector cards = getColumn("card_token");
    for (int row = 1; row < CARD_EVENTS.getRowCount(); row++) {
      int vnode = CARD_EVENTS.getVnode(row);
      assertThat(vnodesByCard.computeIfAbsent(cards.getUuid(row), card -> vnode)).isEqualTo(vnode);
      if (vnode == CARD_EVENTS.getVnode(row - 1)) {
        assertThat(times.getLong(row)).isGreaterThan(times.getLong(row - 1));
        assertThat(sourceSequences.getLong(row)).isGreaterThan(sourceSequences.getLong(row - 1));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "currency,30",
    "mcc,300",
    "issuer_country,60",
    "acquirer_id,500",
    "card_present,2",
    "response_code,10"
  })
  void categoryHasItsNumberOfValues(String name, int valueCount) {
    assertThat(streamValues(name).distinct().count()).isEqualTo(valueCount);
  }

  @Test
  void numbersFollowTheirDistributions() {
    assertThat(streamValues("amount_cents").asDoubleStream().map(Math::log).average().orElseThrow())
        .isCloseTo(7.8, within(0.01));
    assertThat(
            streamValues("amount_cents")
                .mapToDouble(a -> Math.pow(Math.log((double) a) - 7.8, 2))
                .average()
                .orElseThrow())
        .isCloseTo(1.44, within(0.02));
    assertThat(
            streamValues("feature_1")
                .mapToDouble(b -> Math.pow(Float.intBitsToFloat((int) b), 2))
                .average()
                .orElseThrow())
        .isCloseTo(1, within(0.02));
    assertThat(streamValues("feature_1").distinct().count()).isGreaterThan(ROW_COUNT * 99L / 100);
    assertThat((double) streamValues("client_ip").filter(ip -> ip != 0).count() / ROW_COUNT)
        .isCloseTo(0.4, within(0.01));
    assertThat(getColumn("event_id").getUuid(5).version()).isEqualTo(7);
    assertThat(getColumn("event_id").getUuid(5).variant()).isEqualTo(2);
    assertThat(getColumn("terminal_id").getString(5)).matches("\\d{8}");
  }

  @Test
  void writesEightDigits() {
    long[] numbers =
        LongStream.range(0, 10_000)
            .flatMap(half -> LongStream.of(half * 10_000, half * 10_000 + 9_999))
            .toArray();
    RowBatch rows =
        new RowBatch(new Schema(List.of(new Column("digits", ColumnType.STRING)), List.of()));
    RowSpan span =
        new RowSpan(
            rows,
            rows.reserveRows(numbers.length),
            numbers.length,
            /* salt= */ 0,
            RowSpan.Scratch.allocateArrays(0));

    TextFillers.storeEightDigits(span, 0, numbers.clone());

    for (int row = 0; row < numbers.length; row++) {
      assertThat(rows.getColumn(0).getString(row)).isEqualTo("%08d", numbers[row]);
    }
  }

  @Test
  void hotKeyHasHalfOfAllRows() {
    RowBatch rows = generateRows(100_000, VNODE_COUNT, "shape=tiny", "distribution=hot_key");

    LongStream keys = LongStream.of(rows.getColumn(0).getLongVector(0)).limit(rows.getRowCount());
    assertThat(countFrequencies(keys).getFirst()).isBetween(49_500L, 50_500L);
  }

  @Test
  void benchmarkRowIsStoredInAtMost75Bytes() {
    RowBatch rows = generateRows(250_000, 10);
    BlockTag tag = new BlockTag(new LogId(new UUID(1, 2)), new Generation(1), 1);

    int storedBytes =
        new BlockEncoder()
            .encodeBlocks(rows, tag, new VnodeRange(0, 10), new long[10], 1 << 18).stream()
                .mapToInt(block -> block.frame().remaining())
                .sum();

    assertThat((double) storedBytes / rows.getRowCount()).isBetween(60.0, 75.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "boolean;false",
        "int8;false",
        "int16;false",
        "int32;true",
        "int64;true",
        "float32;true",
        "float64;true",
        "decimal(3,1);false",
        "decimal(30,2);true",
        "string;true",
        "bytes;true",
        "uuid;true",
        "date;false",
        "timestamp;true",
        "json;true"
      })
  void fillsOwnSchemaAndDeclaresWhetherKeysStayInOneVnode(String typeName, boolean partitioned) {
    ColumnType type = ColumnType.parse(typeName);
    Schema schema = new Schema(List.of(new Column("k", type), new Column("v", type)), List.of("k"));
    GeneratorSource source =
        new GeneratorSource(
            GeneratorOptions.createUnlimited(1, RowShape.CARD_EVENT),
            schema,
            7,
            InstantSource.system());
    RowBatch rows = new RowBatch(schema);
    IntStream.range(0, 7).forEach(vnode -> source.getGenerator().appendRows(rows, vnode, 0, 500));

    Map<Object, Integer> vnodesByKey = new HashMap<>();
    boolean keysStayInOneVnode = true;
    for (int row = 0; row < rows.getRowCount(); row++) {
      assertThat(listValues(rows, row)).doesNotContainNull();
      Integer previousVnode = vnodesByKey.put(listValues(rows, row).getFirst(), rows.getVnode(row));
      keysStayInOneVnode &= previousVnode == null || previousVnode == rows.getVnode(row);
    }
    assertThat(source.isPartitionedByKey()).isEqualTo(partitioned).isEqualTo(keysStayInOneVnode);
  }
}
