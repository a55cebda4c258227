/**
 * Decides where work may run, by comparing each node's work with that of its peers. It does no I/O
 * and has no influence on safety, which rests on generations.
 */
@NullMarked
package io.epochlog.coordinator.health;

import org.jspecify.annotations.NullMarked;
