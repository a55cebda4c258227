package io.epochlog.connector.flink;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.testframe.environment.MiniClusterTestEnvironment;
import org.apache.flink.connector.testframe.external.ExternalContextFactory;
import org.apache.flink.connector.testframe.external.ExternalSystemDataReader;
import org.apache.flink.connector.testframe.external.sink.DataStreamSinkV2ExternalContext;
import org.apache.flink.connector.testframe.external.sink.TestingSinkSettings;
import org.apache.flink.connector.testframe.junit.annotations.TestContext;
import org.apache.flink.connector.testframe.junit.annotations.TestEnv;
import org.apache.flink.connector.testframe.junit.annotations.TestSemantics;
import org.apache.flink.connector.testframe.testsuites.SinkTestSuiteBase;
import org.apache.flink.core.execution.CheckpointingMode;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** Flink's own test suite for sinks, with a real cluster behind the sink. */
class SinkSuiteIT extends SinkTestSuiteBase<Long> {
  private static LogFixture fixture;

  @TestEnv final MiniClusterTestEnvironment flink = new MiniClusterTestEnvironment();

  @TestSemantics final CheckpointingMode[] semantics = {CheckpointingMode.EXACTLY_ONCE};

  @TestContext final ExternalContextFactory<JobContext> contexts = testName -> new JobContext();

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new LogFixture();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  static final class JobContext implements DataStreamSinkV2ExternalContext<Long> {
    private final String jobName;

    JobContext() {
      try {
        jobName = fixture.submitJob();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public org.apache.flink.api.connector.sink2.Sink<Long> createSink(
        TestingSinkSettings settings) {
      return new EpochlogSink<Long>(
          fixture.getConfigFile(), jobName, id -> id, (id, row) -> row.setLong(0, id));
    }

    @Override
    public ExternalSystemDataReader<Long> createSinkDataReader(TestingSinkSettings settings) {
      return new ExternalSystemDataReader<>() {
        private int readCount;

        @Override
        public List<Long> poll(Duration timeout) {
          Uninterruptibles.sleepUninterruptibly(timeout.dividedBy(10));
          try {
            List<Long> values =
                fixture.queryValues(
                    jobName,
                    "SELECT account FROM events ORDER BY rowid LIMIT -1 OFFSET " + readCount);
            readCount += values.size();
            return values;
          } catch (SQLException e) {
            throw new IllegalStateException(e);
          }
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public List<Long> generateTestData(TestingSinkSettings settings, long seed) {
      return new ArrayList<>(new Random(seed).longs(500).boxed().toList());
    }

    @Override
    public TypeInformation<Long> getProducedType() {
      return Types.LONG;
    }

    @Override
    public List<URL> getConnectorJarPaths() {
      return List.of();
    }

    @Override
    public void close() {}
  }
}
