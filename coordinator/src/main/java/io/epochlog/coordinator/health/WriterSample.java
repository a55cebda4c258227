package io.epochlog.coordinator.health;

/**
 * What one writer's report of a phase shows about its worker.
 *
 * @param delayNanos the time from the barrier until the report arrived
 * @param storedBytes the size of the segment
 * @param saturated whether the writer had more input than it could take, throughout the segment
 */
public record WriterSample(String nodeId, long delayNanos, long storedBytes, boolean saturated) {}
