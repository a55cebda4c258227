package io.epochlog.client.connector;

/**
 * A sink whose table takes one commit at a time for all vnodes. The coordinator chooses a range of
 * epochs, every sink task stages its rows of that range, and one sink task commits what all have
 * staged.
 */
public interface CoordinatedSink extends Sink {
  @Override
  CoordinatedConnection createConnection(SinkClaim claim);
}
