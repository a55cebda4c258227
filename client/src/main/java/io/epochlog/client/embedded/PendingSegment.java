package io.epochlog.client.embedded;

import java.util.concurrent.CompletableFuture;

/**
 * A segment whose staging has begun. A checkpoint may be created from {@code cut} at once, but must
 * not count as complete until {@code staging} has succeeded. It completes on the writer's event
 * loop, so a dependent action that blocks needs an executor.
 */
public record PendingSegment(StagedCut cut, CompletableFuture<?> staging) {}
