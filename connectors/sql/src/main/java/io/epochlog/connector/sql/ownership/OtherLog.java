package io.epochlog.connector.sql.ownership;

import io.epochlog.connector.sql.TableName;
import io.epochlog.core.id.LogId;

/** Another log whose rows the table may have. */
public record OtherLog(LogId logId, boolean hasEnded, TableName positionTable) {}
