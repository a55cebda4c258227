package io.epochlog.connector.iceberg;

import com.google.common.base.Enums;
import java.io.IOException;
import java.net.URL;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.jspecify.annotations.Nullable;

/**
 * Hides Hadoop's {@code core-default.xml} from a Parquet writer. Iceberg creates a {@code
 * Configuration} for each file, which takes 5 ms to parse that resource. Parquet's codecs have
 * their defaults in code, and a Hadoop file system passes its own configuration.
 */
final class ParquetClassLoader extends ClassLoader {
  private static final ClassLoader INSTANCE = new ParquetClassLoader();

  private ParquetClassLoader() {
    super(ParquetClassLoader.class.getClassLoader());
  }

  /** Runs {@code factory} and its builder with this as the context class loader. */
  static <T> DataWriter<T> buildWriter(Supplier<Parquet.DataWriteBuilder> factory)
      throws IOException {
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(INSTANCE);
    try {
      return factory.get().build();
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  /**
   * Returns the property that selects Iceberg's default codec, if the table names one that has no
   * class here, such as Brotli or LZO. Each file records its own codec.
   */
  static Map<String, String> replaceMissingCodec(Map<String, String> tableProperties) {
    String name = tableProperties.getOrDefault(TableProperties.PARQUET_COMPRESSION, "");
    boolean isMissing =
        Enums.getIfPresent(CompressionCodecName.class, name.toUpperCase(Locale.ROOT))
            .toJavaUtil()
            .map(CompressionCodecName::getHadoopCompressionCodecClassName)
            .filter(type -> INSTANCE.getResource(type.replace('.', '/') + ".class") == null)
            .isPresent();
    return isMissing
        ? Map.of(
            TableProperties.PARQUET_COMPRESSION,
            TableProperties.PARQUET_COMPRESSION_DEFAULT_SINCE_1_4_0)
        : Map.of();
  }

  @Override
  public @Nullable URL getResource(String name) {
    return name.equals("core-default.xml") ? null : super.getResource(name);
  }
}
