package io.epochlog.connector.kafka.source.topic;

import com.google.common.hash.Hashing;
import java.util.zip.CRC32;
import org.apache.kafka.common.utils.Utils;

/** The default partitioners of Kafka's clients. Source offsets store the ordinals. */
public enum Partitioner {
  /** The Java client's. */
  MURMUR2,
  /** librdkafka's. */
  CRC32,
  /** Sarama's. */
  FNV1A;

  public int selectPartition(byte[] key, int partitionCount) {
    long hash =
        switch (this) {
          case MURMUR2 -> Utils.toPositive(Utils.murmur2(key));
          case CRC32 -> Hashing.crc32().hashBytes(key).padToLong();
          case FNV1A -> computeFnv1a(key);
        };
    return (int) (hash % partitionCount);
  }

  private static long computeFnv1a(byte[] key) {
    int hash = 0x811c9dc5;
    for (byte value : key) {
      hash = (hash ^ (value & 0xff)) * 0x01000193;
    }
    return Math.abs((long) hash);
  }
}
