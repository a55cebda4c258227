package io.epochlog.connector.format;

import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.connector.text.InputException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The schemas that a source has fetched. A caller never waits for the registry: each attempt has a
 * thread of its own, and only a caller starts one, so there is nothing to close. Thread-safe.
 */
final class SchemaRegistry {
  private static final int MAX_SCHEMA_COUNT = 1000;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** An instance may learn of a new schema later than the first record that uses it arrives. */
  private static final int UNKNOWN_ID_ATTEMPT_COUNT = 3;

  private static final long REJECTION_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A higher id is more likely four bytes of a record in another format, and is not shown. */
  private static final int MAX_SHOWN_ID = (1 << 24) - 1;

  private final RegistryOptions options;
  private final Optional<String> subject;
  private final Map<Integer, Lookup> lookups =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MAX_SCHEMA_COUNT)
          .<Integer, Lookup>build()
          .asMap();

  private sealed interface Lookup {}

  private record Found(WriterSchema schema) implements Lookup {}

  /** An attempt or the delay after it runs until {@code retrySignal} completes. */
  private record Pending(
      CompletableFuture<?> retrySignal, @Nullable String failure, int unknownCount)
      implements Lookup {}

  private record Rejected(String reason, long expiryNanos) implements Lookup {}

  /** Creates a cache of the ids in the registry context that has {@code subject}. */
  SchemaRegistry(RegistryOptions options, Optional<String> subject) {
    this.subject = subject;
    this.options = options;
  }

  /**
   * Returns the schema with {@code id}.
   *
   * @throws DecoderUnavailableException until the registry has answered
   * @throws InputException if it has no such schema
   */
  synchronized WriterSchema getSchema(int id) {
    Lookup lookup = lookups.get(id);
    if (lookup instanceof Found found) {
      return found.schema();
    }
    Pending pending =
        switch (lookup) {
          case Pending current when !current.retrySignal().isDone() -> current;
          case Pending previous -> startAttempt(id, previous.failure(), previous.unknownCount());
          case Rejected rejected when System.nanoTime() - rejected.expiryNanos() < 0 ->
              throw new InputException(rejected.reason());
          case null, default -> startAttempt(id, null, 0);
        };
    throw new DecoderUnavailableException(pending.failure(), pending.retrySignal());
  }

  private Pending startAttempt(int id, @Nullable String failure, int unknownCount) {
    CompletableFuture<Boolean> retrySignal = new CompletableFuture<>();
    Pending pending = new Pending(retrySignal, failure, unknownCount);
    lookups.put(id, pending);
    Thread.ofVirtual()
        .name("schema-registry")
        .start(
            () -> {
              try {
                Lookup result = fetchSchema(id, pending);
                lookups.put(id, result);
                if (result instanceof Pending) {
                  Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
                }
              } finally {
                retrySignal.complete(true);
              }
            });
    return pending;
  }

  private Lookup fetchSchema(int id, Pending attempt) {
    String name = id >= 0 && id <= MAX_SHOWN_ID ? "schema " + id : "the record's schema";
    try {
      return new Found(RegistryClient.fetchSchema(options, id, subject));
    } catch (RegistryClient.UnknownIdException e) {
      int unknownCount = attempt.unknownCount() + 1;
      return unknownCount < UNKNOWN_ID_ATTEMPT_COUNT
          ? new Pending(attempt.retrySignal(), null, unknownCount)
          : createRejection(
              "the schema registry does not have %s; check %s, format and key_format"
                  .formatted(name, RegistryOptions.URL));
    } catch (InputException e) {
      return createRejection(String.valueOf(e.getMessage()));
    } catch (IOException | GeneralSecurityException | InterruptedException | RuntimeException e) {
      String cause = e.getClass() == IOException.class ? e.getMessage() : e.toString();
      return new Pending(
          attempt.retrySignal(),
          "cannot fetch %s from the schema registry: %s".formatted(name, cause),
          0);
    }
  }

  private static Rejected createRejection(String reason) {
    return new Rejected(reason, System.nanoTime() + REJECTION_LIFETIME_NANOS);
  }
}
