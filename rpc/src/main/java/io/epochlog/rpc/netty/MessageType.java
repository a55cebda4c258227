package io.epochlog.rpc.netty;

/** What a frame carries. The ordinal is the code on the wire, so new types go last. */
enum MessageType {
  /** The first message in each direction. It has the cluster id and the node protocol version. */
  HELLO,
  REQUEST,
  RESPONSE,
  /** From a client. The server's transport answers with {@link #PONG}. */
  PING,
  /** From a server, as the answer to {@link #PING} or as a keepalive. */
  PONG,
  /** The next fragment of the one unfinished message. */
  CONTINUATION
}
