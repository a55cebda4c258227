/** The leader's side of the blob service: node health, placement, repair and reclamation. */
@NullMarked
package io.epochlog.coordinator.blobs;

import org.jspecify.annotations.NullMarked;
