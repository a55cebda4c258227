package io.epochlog.connector.flink;

import io.epochlog.client.embedded.LogClient;
import java.io.Serializable;
import java.nio.file.Path;

/** Names a job and the file, on each task manager, that says how to reach its cluster. */
record LogAddress(String configFile, String jobName) implements Serializable {
  LogClient connect() {
    return LogClient.connect(Path.of(configFile), jobName);
  }
}
