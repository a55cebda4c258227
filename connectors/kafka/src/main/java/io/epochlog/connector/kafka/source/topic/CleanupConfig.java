package io.epochlog.connector.kafka.source.topic;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.jspecify.annotations.Nullable;

/**
 * The topic's settings for the log cleaner.
 *
 * @param compacted whether {@code cleanup.policy} is known to include {@code compact}
 * @param retentionMillis {@code delete.retention.ms}, or {@link #UNKNOWN_RETENTION}
 */
public record CleanupConfig(boolean compacted, long retentionMillis) {
  public static final long UNKNOWN_RETENTION = Long.MAX_VALUE;

  /** Reads {@code values}, which is empty if the principal may not describe the topic's configs. */
  public static CleanupConfig parse(KafkaOptions options, Map<String, @Nullable String> values) {
    String policy = values.get(TopicConfig.CLEANUP_POLICY_CONFIG);
    String retention = values.get(TopicConfig.DELETE_RETENTION_MS_CONFIG);
    return new CleanupConfig(
        policy != null && policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT),
        retention == null
            ? options.deleteRetentionMillis()
            : Math.min(Long.parseLong(retention), UNKNOWN_RETENTION - 1));
  }

  public static DescribeConfigsRequest.Builder createRequest(String topic) {
    DescribeConfigsResource resource =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topic)
            .setConfigurationKeys(
                List.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.DELETE_RETENTION_MS_CONFIG));
    return new DescribeConfigsRequest.Builder(
        new DescribeConfigsRequestData().setResources(List.of(resource)));
  }

  /** Returns nothing if the request is to be repeated. */
  public static Optional<CleanupConfig> parseResponse(
      KafkaOptions options, DescribeConfigsResponse response) {
    Map<String, @Nullable String> values = new HashMap<>();
    for (DescribeConfigsResult result : response.data().results()) {
      if (Errors.forCode(result.errorCode()).exception() instanceof RetriableException) {
        return Optional.empty();
      }
      result.configs().forEach(entry -> values.put(entry.name(), entry.value()));
    }
    return Optional.of(parse(options, values));
  }
}
