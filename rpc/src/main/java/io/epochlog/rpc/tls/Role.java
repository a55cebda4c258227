package io.epochlog.rpc.tls;

import io.epochlog.rpc.proto.Request;
import java.util.Locale;

/** What the holder of a certificate may do. */
public enum Role {
  /** Takes part in Raft and serves coordinator requests. */
  COORDINATOR,
  /** Serves blobs, and reads them for repair. */
  BLOB,
  /** Writes and reads rows. */
  WORKER,
  /** An outside engine: writes rows, but cannot read them or administer the cluster. */
  WRITER,
  /** Manages jobs and nodes. */
  ADMINISTRATOR,
  /** Reads saved rows and the status, and changes nothing. */
  INSPECTOR,
  /** An application that reads and commits the rows of consumers. */
  CONSUMER;

  /** Returns the name in certificates and messages, such as {@code worker}. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether this role may send {@code request}. */
  public boolean maySend(Request.BodyCase request) {
    // No default branch: a new request type does not compile until it is given its roles.
    return switch (request) {
      case PROBE_LEADER -> true;
      case PROBE_BLOB_NODE, REPORT_BLOB_NODES -> this == WORKER || this == WRITER;
      case APPEND_BLOB, WARM_UP, POLL_WRITER, ALLOCATE_BLOBS, REPORT_PHASE, ADD_SPLITS ->
          this == WORKER || this == WRITER;
      case READ_BLOB, VERIFY_BLOB ->
          this == WORKER || this == BLOB || this == INSPECTOR || this == CONSUMER;
      case POLL_LOG, ACQUIRE_READ_BUDGET -> this == WORKER || this == CONSUMER;
      case DESCRIBE_CONSUMER, OPEN_READER, REPORT_READER -> this == CONSUMER;
      case LOCATE_ROWS, CHECK_REPLICA -> this == ADMINISTRATOR || this == INSPECTOR;
      case GET_BLOB_COUNTERS -> this == COORDINATOR || this == ADMINISTRATOR;
      case DESCRIBE_LOG,
          OPEN_WRITER,
          STAGE_CUT,
          CLOSE_WRITER,
          PREPARE_CHECKPOINT,
          COMMIT_SEGMENTS,
          VERIFY_RESTORE ->
          this == WRITER;
      case RAFT, RELAY -> this == COORDINATOR;
      case ACCESS_RUN, SYNC_RUNS, FETCH_CHUNKS -> this == WORKER;
      case EXCHANGE -> this == WORKER;
      case BLOB_HEARTBEAT -> this == BLOB;
      case POLL_ASSIGNMENTS, REPORT_SPLITS, PING_LEADER, REPORT_SINK_TASKS, POLL_COMMIT_TASK ->
          this == WORKER;
      case SUBMIT_JOB, UPDATE_JOB, UPDATE_SINK, ADD_SINK, REWIND_SINK, REMOVE_SINK, DROP_JOB ->
          this == ADMINISTRATOR;
      case DRAIN_NODE, REMOVE_NODE, CHANGE_JOB, RAISE_FEATURE_LEVEL -> this == ADMINISTRATOR;
      case GET_JOB_CATALOG -> this == ADMINISTRATOR || this == WORKER;
      case GET_HISTORY -> this == ADMINISTRATOR || this == INSPECTOR;
      case GET_STATUS -> this == ADMINISTRATOR || this == INSPECTOR || this == COORDINATOR;
      case BODY_NOT_SET -> false;
    };
  }

  /** Returns whether a server with this role may receive {@code request}. */
  public boolean mayServe(Request.BodyCase request) {
    return switch (request) {
      case APPEND_BLOB,
          WARM_UP,
          PROBE_BLOB_NODE,
          READ_BLOB,
          VERIFY_BLOB,
          CHECK_REPLICA,
          ACCESS_RUN,
          GET_BLOB_COUNTERS ->
          this == BLOB;
      case FETCH_CHUNKS -> this == WORKER;
      default -> this == COORDINATOR;
    };
  }
}
