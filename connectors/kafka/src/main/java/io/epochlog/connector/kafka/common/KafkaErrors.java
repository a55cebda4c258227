package io.epochlog.connector.kafka.common;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Describes the failures of Kafka's clients, without their secrets. */
public final class KafkaErrors {
  private KafkaErrors() {}

  public static String describeCause(Duration timeout, Throwable failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (isJaasFailure(cause)) {
        return "sasl.jaas.config is missing or malformed; expected: MODULE required username=\"NAME\" password=\"SECRET\";";
      } else if (cause instanceof ConfigException
          && String.valueOf(cause.getMessage()).startsWith("Invalid value")) {
        return describeInvalidValue(String.valueOf(cause.getMessage()));
      } else if (cause instanceof TimeoutException) {
        return "no answer within %d ms; check that the brokers are running, and security.protocol"
            .formatted(timeout.toMillis());
      } else if (cause instanceof UnknownTopicOrPartitionException) {
        return "the topic or partition does not exist";
      } else if (cause instanceof AuthenticationException) {
        return cause.getMessage()
            + (cause.getCause() == null ? "" : ": " + Throwables.getRootCause(cause).getMessage());
      }
    }
    return failure instanceof IOException
        ? String.valueOf(failure.getMessage())
        : Throwables.getRootCause(failure).toString();
  }

  /** Kafka's message quotes the value, which may come from a variable or a file with secrets. */
  private static String describeInvalidValue(String message) {
    return Sets.union(ConsumerConfig.configNames(), ProducerConfig.configNames()).stream()
        .filter(name -> message.contains(" for configuration " + name + ":"))
        .findFirst()
        .map(name -> "the value of the property " + name + " is invalid")
        .orElse("the value of a property is invalid");
  }

  /** The JAAS parser quotes the tokens that it rejects, which may be parts of the password. */
  private static boolean isJaasFailure(Throwable failure) {
    return Arrays.stream(failure.getStackTrace())
        .anyMatch(
            frame -> frame.getClassName().startsWith("org.apache.kafka.common.security.Jaas"));
  }
}
