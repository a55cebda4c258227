package io.epochlog.client.stream;

/**
 * What a consumer accepts in its next {@link DecodeStep}. A slice that has begun is always
 * continued.
 *
 * @param rowCount the most rows of all slices that the step may begin
 * @param startsBatch whether the consumer needs a slice. The next epoch is then divided to fit
 *     {@code rowCount}, down to one vnode, and may begin before all its blocks have arrived.
 * @param pacedRowCount the rows after which the step ends, even inside a block
 */
public record StepLimits(long rowCount, boolean startsBatch, long pacedRowCount) {
  /** Whole epochs, as fast as they arrive. */
  public static final StepLimits NONE = new StepLimits(Long.MAX_VALUE, true, Long.MAX_VALUE);
}
