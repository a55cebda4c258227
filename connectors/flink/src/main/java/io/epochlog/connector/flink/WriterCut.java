package io.epochlog.connector.flink;

import io.epochlog.client.embedded.StagedCut;

/**
 * What a subtask has staged at a barrier, and the number of key groups that it divided keys among.
 */
public record WriterCut(StagedCut cut, int keyGroupCount) {}
