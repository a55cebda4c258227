package io.epochlog.connector.flink.source;

import org.apache.flink.api.connector.source.SourceEvent;

/** Tells a subtask that its job takes no checkpoints, so that it will commit nothing. */
record CheckpointsDisabled() implements SourceEvent {}
