package io.epochlog.system.faults;

import java.io.IOException;
import java.sql.SQLException;
import java.util.function.Consumer;

/** One sink of a recorded job, and the way to read its committed output. */
interface RecordedSink {
  /** Returns the fields of its entry in the job file, apart from the name. */
  String formatJobFields();

  /** Runs before the job is submitted. */
  void createTables() throws SQLException;

  /** Returns what the sink has committed, or throws if the sink is not available. */
  Observation.SinkProgress readProgress() throws SQLException, IOException;

  /** Streams the rows of each vnode in the order of insertion, once the log is drained. */
  void readRows(Consumer<SinkRow> consumer) throws SQLException, IOException;
}
