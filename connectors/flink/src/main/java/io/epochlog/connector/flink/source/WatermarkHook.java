package io.epochlog.connector.flink.source;

import java.lang.reflect.Field;
import java.util.OptionalLong;
import java.util.function.Function;
import org.apache.flink.api.common.eventtime.WatermarkAlignmentParams;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.streaming.api.operators.SourceOperator;
import org.apache.flink.streaming.api.operators.source.SourceOutputWithWatermarks;

/**
 * Puts {@link SubtaskWatermarks} between a job's watermark strategy and Flink, whose interfaces let
 * a source neither see nor delay the strategy's watermarks. Flink 1.20 to 2.3 have these fields.
 */
final class WatermarkHook {
  private static final long DEFAULT_INTERVAL_MILLIS = 200;

  private WatermarkHook() {}

  /** Precedes the first record of {@code output}. */
  static <T> SubtaskWatermarks<T> installWatermarks(
      SourceReaderContext context, ReaderOutput<T> output) {
    try {
      SourceOperator<?, ?> operator =
          (SourceOperator<?, ?>) findField(context.getClass(), "this$0").get(context);
      WatermarkAlignmentParams alignment =
          (WatermarkAlignmentParams)
              findField(SourceOperator.class, "watermarkAlignmentParams").get(operator);
      SubtaskWatermarks<T> watermarks =
          replaceGenerator(
              output,
              strategy ->
                  new SubtaskWatermarks<>(
                      strategy,
                      output,
                      context.currentParallelism() > 1
                          ? context::sendSourceEventToCoordinator
                          : null,
                      alignment.isEnabled()
                          ? OptionalLong.of(alignment.getMaxAllowedWatermarkDrift())
                          : OptionalLong.empty()));
      if (operator.getExecutionConfig().getAutoWatermarkInterval() == 0) {
        // The exchange with the enumerator needs the periodic call that this job has disabled.
        operator
            .getProcessingTimeService()
            .scheduleWithFixedDelay(
                time -> watermarks.onPeriodicEmit(output),
                DEFAULT_INTERVAL_MILLIS,
                DEFAULT_INTERVAL_MILLIS);
      }
      return watermarks;
    } catch (ReflectiveOperationException | IllegalArgumentException failure) {
      throw new IllegalStateException(
          "EpochlogSource cannot control the watermarks of this source operator; use Flink 1.20 to 2.3, and do not wrap the reader's context or output",
          failure);
    }
  }

  @SuppressWarnings("unchecked") // The field has the output's type argument.
  static <T> SubtaskWatermarks<T> replaceGenerator(
      ReaderOutput<T> output, Function<WatermarkGenerator<T>, SubtaskWatermarks<T>> wrapper)
      throws ReflectiveOperationException {
    Field field = findField(SourceOutputWithWatermarks.class, "watermarkGenerator");
    SubtaskWatermarks<T> watermarks = wrapper.apply((WatermarkGenerator<T>) field.get(output));
    field.set(output, watermarks);
    return watermarks;
  }

  private static Field findField(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
