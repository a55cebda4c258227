package io.epochlog.coordinator.blobs;

/** A blob node that can take new replicas. */
record StorageNode(String nodeId, String failureDomain, long freeBytes, long reserveBytes) {}
