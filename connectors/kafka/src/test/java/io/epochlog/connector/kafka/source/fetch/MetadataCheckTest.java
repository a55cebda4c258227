package io.epochlog.connector.kafka.source.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.connector.kafka.source.SourceSetup;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import io.epochlog.testing.ExpectedFailure;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A fake leader that reports one partition, and a broker that never answers. */
@Tag("slow")
class MetadataCheckTest {
  private static final String TOPIC = "events";
  private static final InetAddress HOST = InetAddress.getLoopbackAddress();

  @AutoClose private final ServerSocket leader = new ServerSocket(0, 50, HOST);
  @AutoClose private final ServerSocket silent = new ServerSocket(0, 50, HOST);

  private volatile boolean listsSilentBroker = true;

  MetadataCheckTest() throws IOException {}

  /** Checks of one response. */
  private interface Scenario {
    void runChecks(BrokerClient client, BooleanSupplier isReleased, ThrowingCallable timeoutCheck)
        throws IOException;
  }

  @Test
  void holdsRecordsUntilASilentBrokerIsNoLongerListed() throws IOException {
    runScenario(
        "10s",
        (client, isReleased, timeoutCheck) -> {
          assertThat(pollUntil(client, isReleased)).as("records are released").isFalse();
          assertThatThrownBy(timeoutCheck).hasMessageContaining("broker 1 at");

          listsSilentBroker = false;
          assertThat(pollUntil(client, isReleased)).as("records are released").isTrue();
        });
  }

  @Test
  void releasesRecordsWithinFourSecondsOfABrokersCrash() throws IOException {
    runScenario(
        "4s",
        (client, isReleased, timeoutCheck) -> {
          assertThat(
                  pollUntil(
                      client,
                      () -> isReleased.getAsBoolean() || catchThrowable(timeoutCheck) != null))
              .isTrue();

          ExpectedFailure.assertFailsWith("does not answer", timeoutCheck::call);
        });
  }

  private void runScenario(String timeout, Scenario scenario) throws IOException {
    Thread.startVirtualThread(() -> acceptConnections(leader));
    KafkaOptions options =
        KafkaOptions.parse(
            new SourceSetup(
                    Path.of("."), HOST.getHostAddress() + ":" + leader.getLocalPort(), TOPIC)
                .setOption("start_offsets", "0")
                .setOption("timeout", timeout)
                .getOptions());
    ResponsePool pool = new ResponsePool(MemoryAccount.UNLIMITED);
    pool.setSizes(1 << 20, 0);
    try (BrokerClient client =
        new BrokerClient(
            options.client().loadConsumerConfig(), TOPIC, pool, new MonotonicClock())) {
      MetadataCheck check =
          new MetadataCheck(
              new TopicGuard(
                  options,
                  Set.of(InputRequirement.KEY_ORDER),
                  /* takesKeyFromRecordKey= */ false,
                  /* hasTopicInKey= */ false),
              client);
      client.getMetadata().requestUpdate(/* resetEquivalentResponseBackoff= */ true);
      assertThat(pollUntil(client, () -> client.getMetadata().fetch().nodeById(1) != null))
          .isTrue();
      Node origin = client.getMetadata().fetch().nodeById(0);
      assertThat(pollUntil(client, () -> client.prepareNode(origin))).isTrue();
      long receivedNanos = System.nanoTime();

      scenario.runChecks(
          client,
          () -> check.checkResponse(origin, receivedNanos),
          () -> check.checkTimeouts(origin));
    }
  }

  /** Returns whether {@code condition} became true within 30 s. */
  private static boolean pollUntil(BrokerClient client, BooleanSupplier condition)
      throws IOException {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      if (condition.getAsBoolean()) {
        return true;
      }
      client.pollResponses(10);
    }
    return false;
  }

  private void acceptConnections(ServerSocket server) {
    try {
      while (true) {
        Socket connection = server.accept();
        Thread.startVirtualThread(() -> answerRequests(connection));
      }
    } catch (IOException _) {
      // The test has ended.
    }
  }

  private void answerRequests(Socket connection) {
    try (connection) {
      DataInputStream input = new DataInputStream(connection.getInputStream());
      DataOutputStream output = new DataOutputStream(connection.getOutputStream());
      while (true) {
        RequestHeader request =
            RequestHeader.parse(ByteBuffer.wrap(input.readNBytes(input.readInt())));
        ResponseHeader header = request.toResponseHeader();
        ApiMessage body =
            request.apiKey() == ApiKeys.API_VERSIONS ? createVersions() : createMetadata();
        byte[] response =
            Utils.toArray(
                RequestUtils.serialize(
                    header.data(), header.headerVersion(), body, request.apiVersion()));
        output.writeInt(response.length);
        output.write(response);
      }
    } catch (IOException _) {
      // The client has disconnected.
    }
  }

  private static ApiVersionsResponseData createVersions() {
    ApiVersionsResponseData versions = new ApiVersionsResponseData();
    versions.apiKeys().add(ApiVersionsResponse.toApiVersion(ApiKeys.API_VERSIONS));
    versions.apiKeys().add(ApiVersionsResponse.toApiVersion(ApiKeys.METADATA));
    return versions;
  }

  private MetadataResponseData createMetadata() {
    MetadataResponseData metadata = new MetadataResponseData();
    for (ServerSocket broker : listsSilentBroker ? List.of(leader, silent) : List.of(leader)) {
      metadata
          .brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(metadata.brokers().size())
                  .setHost(HOST.getHostAddress())
                  .setPort(broker.getLocalPort()));
    }
    metadata
        .topics()
        .add(
            new MetadataResponseTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new MetadataResponsePartition())));
    return metadata;
  }
}
