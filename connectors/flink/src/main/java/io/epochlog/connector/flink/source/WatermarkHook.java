package io.epochlog.connector.flink.source;

import io.epochlog.connector.flink.PrivateFields;
import java.util.OptionalLong;
import java.util.function.Function;
import org.apache.flink.api.common.eventtime.WatermarkAlignmentParams;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.streaming.api.operators.SourceOperator;

/**
 * Puts {@link SubtaskWatermarks} between a job's watermark strategy and Flink, whose interfaces let
 * a source neither see nor delay the strategy's watermarks.
 */
final class WatermarkHook {
  private static final long DEFAULT_INTERVAL_MILLIS = 200;
  private static final String GENERATOR_FIELD = "watermarkGenerator";

  private WatermarkHook() {}

  /** Precedes the first record of {@code output}. */
  static <T> SubtaskWatermarks<T> installWatermarks(
      SourceReaderContext context, ReaderOutput<T> output) {
    try {
      SourceOperator<?, ?> operator =
          (SourceOperator<?, ?>) PrivateFields.readField(context, "this$0");
      WatermarkAlignmentParams alignment =
          (WatermarkAlignmentParams) PrivateFields.readField(operator, "watermarkAlignmentParams");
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
    } catch (ReflectiveOperationException | ClassCastException failure) {
      throw new IllegalStateException(
          "EpochlogSource cannot control the watermarks of this source operator; use Flink 1.20 to 2.3, and do not wrap the reader's context or output",
          failure);
    }
  }

  @SuppressWarnings("unchecked") // The field has the output's type argument.
  static <T> SubtaskWatermarks<T> replaceGenerator(
      ReaderOutput<T> output, Function<WatermarkGenerator<T>, SubtaskWatermarks<T>> wrapper)
      throws ReflectiveOperationException {
    SubtaskWatermarks<T> watermarks =
        wrapper.apply((WatermarkGenerator<T>) PrivateFields.readField(output, GENERATOR_FIELD));
    PrivateFields.writeField(output, GENERATOR_FIELD, watermarks);
    return watermarks;
  }
}
