package io.epochlog.connector.flink;

import java.io.IOException;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;

/** A cluster with a new job for each test, which {@link CountingJob} writes in this JVM. */
abstract class CountingJobFixture {
  static LogFixture fixture;

  final Configuration configuration = LogFixture.createFlinkConfiguration();
  String jobName;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new LogFixture();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @BeforeEach
  void submitJob() throws IOException {
    jobName = fixture.submitJob();
  }

  EpochlogSink<long[]> createSink() {
    return CountingJob.createSink(fixture.getConfigFile(), jobName);
  }

  JobClient startJob(long rowCount, long rowsPerSecond, EpochlogSink<long[]> sink)
      throws Exception {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    CountingJob.countEvents(environment, rowCount, rowsPerSecond).sinkTo(sink);
    return environment.executeAsync();
  }
}
