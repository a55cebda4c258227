/**
 * The exchange: an envelope that carries a worker's heartbeat, polls and reports to the leader in
 * one message, and their answers back in one. See journal/decisions/worker-exchange.md.
 */
@NullMarked
package io.epochlog.rpc.exchange;

import org.jspecify.annotations.NullMarked;
