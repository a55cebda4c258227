/**
 * The sink tasks of a worker. Each delivers the committed rows of a vnode range to a sink, exactly
 * once and in order: {@code SinkTaskController} owns its connection, and a {@code Committer} moves
 * the rows of an {@code EpochStream} into it.
 */
@NullMarked
package io.epochlog.worker.sink;

import org.jspecify.annotations.NullMarked;
