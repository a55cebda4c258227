package io.epochlog.connector.kafka.source.topic;

import java.io.IOException;

/** The topic has changed in a way that stops all partitions until an operator acts. */
public final class TopicChangeException extends IOException {
  private static final long serialVersionUID = 1L;

  public TopicChangeException(String message) {
    super(message);
  }
}
