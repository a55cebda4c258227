package io.epochlog.client.connector;

/**
 * A source that fetches its input in the background. No sink gets a row before its checkpoint, so
 * one fetch just ahead of each barrier is as fresh as continuous fetches, and far cheaper.
 */
public interface PrefetchingSource extends Source {
  /**
   * Starts to fetch the input that exists now, for all readers. The worker calls it shortly before
   * each barrier, once for each of its writers of the job. It must not block.
   *
   * @param onFetched to be run once, on any thread, when the readers can return that input, or when
   *     the rest of it is late. The barrier waits for it only briefly.
   */
  void prefetchInput(Runnable onFetched);
}
