package io.epochlog.benchmarks.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.verify.DigestChecker;
import io.epochlog.connector.digest.DigestAccumulator;
import io.epochlog.connector.digest.VnodeDigest;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.connector.generator.RowShape;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RowCodecTest {
  @ParameterizedTest
  @EnumSource(RowShape.class)
  void decodedRowsHaveTheDigestsOfTheGeneratedRows(RowShape shape) {
    RowGenerator generator = Workload.createSource(Map.of("shape", shape.name()), 2).getGenerator();
    RowBatch rows = new RowBatch(generator.getSchema());
    generator.appendRows(rows, 1, 0, 5);
    generator.appendRows(rows, 0, 0, 3);
    RowCodec encoder = new RowCodec();
    RowCodec decoder = new RowCodec();

    encoder.encodeRows(rows);
    for (int row = 0; row < rows.getRowCount(); row++) {
      decoder.addRecord(ByteBuffer.wrap(encoder.getRecord(row)));
    }
    RowBatch decoded = new RowBatch(generator.getSchema());
    decoder.decodeRecords(decoded, new long[2]);

    DigestAccumulator accumulator = new DigestAccumulator(new VnodeRange(0, 2));
    accumulator.addRows(decoded);
    Map<Integer, VnodeDigest> digests =
        Map.of(0, accumulator.takeDigest(0), 1, accumulator.takeDigest(1));
    assertThat(DigestChecker.checkDigests(digests, generator, new long[] {3, 5}).problems())
        .isEmpty();
  }
}
