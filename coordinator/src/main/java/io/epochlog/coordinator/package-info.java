/**
 * The coordinator role: plans, generations, checkpoints and truncation points, replicated by Raft.
 */
@NullMarked
package io.epochlog.coordinator;

import org.jspecify.annotations.NullMarked;
