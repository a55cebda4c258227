/** A member's Raft files, and their repair at a start. */
@NullMarked
package io.epochlog.coordinator.consensus.storage;

import org.jspecify.annotations.NullMarked;
