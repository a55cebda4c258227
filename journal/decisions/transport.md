# Transport

## Problem

One connection carries appends and reads of up to 20 MiB, their small acknowledgements, and long polls. It must cost few copies, keep memory bounded, and notice a frozen peer.

## Decisions

- **Bodies are read into their final buffer.** The header gives the size, and on plaintext a `RecvByteBufAllocator` hands the socket a slice of that buffer. With TLS there is one copy, out of Netty's decrypted buffer. A cumulating decoder was not built, so its cost is not measured.
- **Large messages go out in 512 KiB fragments**, only as fast as the socket takes them. Small replies and pings go between fragments. Requests never overtake each other, because appends are pipelined. This also keeps `SslHandler` from encrypting a whole payload in one turn of the loop.
- **A server over its budget skips the body and answers `OVERLOADED`.** Pausing the socket would also stop pings, so the client would take the server for dead; and a writer should move to its standby blob anyway.
- **Liveness counts timer ticks, not time**, so that a process that was itself frozen does not close all its connections when it wakes.
- **Failover uses probes.** A frozen leader looks like a 500 ms long poll, so a timeout would have to be longer than that. After 500 ms of silence (300 ms at first) `CoordinatorClient` probes one coordinator every 75 ms, and resends all open calls once another answers as leader. Resending the calls themselves as hedges would put long polls on every follower.

## Allocator

Loopback, one client loop and one server loop in one JVM, three calls in flight, 1 s after 1.2 s of warm-up, **one run each** on a shared 32-core machine. GB/s, and in brackets GB per core-second over both ends.

| Payload | Pooled, 8 MiB chunks | Adaptive | Pooled, TLS | Adaptive, TLS |
|---|---|---|---|---|
| 256 KiB | 4.10 (2.34) | 3.68 (1.95) | 1.15 (0.97) | 1.32 (1.11) |
| 4 MiB | 2.65 (1.71) | 2.90 (1.73) | 1.37 (0.81) | 1.91 (1.04) |
| 20 MiB | 2.98 (1.79) | 2.60 (1.63) | 1.43 (0.74) | 1.45 (0.78) |

I expected the pooled allocator to win on large buffers. The differences are within what one run can show, so the adaptive one stays: it is Netty's default and needs no tuning. TLS about halves the throughput per core. At four transfers of 71 bytes a row, that is about 0.14 microseconds a row more than plaintext, so it is a candidate for tuning.

## Failures

- Every TLS handshake hung at first. A flush before the socket had connected made `SslHandler` emit its first record into nothing. A connection now flushes only when it has written a frame.
- If the server speaks first, a plaintext client of a TLS server waits for the handshake timeout. If the client speaks first, a rejected certificate can show as a reset instead of an alert. So a plaintext client sends its hello at once, and a TLS client waits for the server's.

## Failover, measured

On a local cluster with 100 ms checkpoints, the leader was frozen with SIGSTOP three times. The longest checkpoints took 1,196, 916 and 983 ms. In the last two, the first checkpoint completed 82 and 143 ms after the new leader's log line, so the election is most of the time.

## `BulkTlsHandler` against Netty 4.2.21

Read against the library's decompiled classes; nothing was run for this review.

- The engine of `newHandler` accepts partial records only once the handshake has finished. Until then they stay in `SslHandler`'s buffer, and the handler takes over only when that buffer is empty.
- `unwrap` keeps plaintext only if the target is full, and returns it for an empty source. The read loop ends on that condition.
- A `wrap` that meets pending handshake messages can produce bytes and consume none. The write loop continues, and repeats once with more room.
- `SslHandler` encrypts its queued writes when the handshake completes. Connections write from a later task, so none overtakes them.
- The handler in the pipeline releases the engine. The discarded one was never added, and releases nothing. Its resumption controller is lost too, which matters only to a resumable trust manager.
- If a corrupt record ends a read, `unwrap` returns `NEED_WRAP` and holds the exception until a `wrap` has no alert left to send. The handler ignored that status, so the connection closed only at its next read or write. It now wraps at once; `BulkTlsHandlerTest` failed before that change.

## The channel and the event loop against Netty 4.2.21

The release has no source jar, so this was read against its decompiled classes.

| Assumption | Netty |
|---|---|
| A write releases its buffer whatever happens | Holds. `AbstractChannel` releases it on a closed channel, `ChannelOutboundBuffer` after a failed write and at the close, and `SslHandler` after its removal. |
| A failed write with a void promise closes the connection | Holds. The promise fires `exceptionCaught` while the channel is registered, and `channelInactive` precedes the deregistration. It refuses listeners, and we add none. |
| Writing resumes after the channel was unwritable | Holds. The event fires below the low water mark. A closed channel stays unwritable, and `Connection.close` releases its queue. |
| A timer with no delay runs after a poll of the sockets | Holds. Each iteration polls, and then fetches the due timers once. |
| A cancelled timer holds no memory | Holds. It leaves the queue at once. |
| `OutOfMemoryError` in a read closes the connection | Holds for epoll, which was read. It reaches `exceptionCaught`. |
| A shutdown closes the listening sockets | Holds. It closes every registered channel, and cancels the timers. A channel that a stopped loop refuses to register is closed too. |
| Closing a TLS connection to a frozen peer ends | Holds. `SslHandler` waits for its last flush only until a timeout. |
| With auto-read off, nothing is read | **Did not hold with BoringSSL.** |

After each read, `SslHandler` requests another one unless it has produced plaintext itself. `BulkTlsHandler` produces it in its place, so a server went on reading from a client that took no replies, and its queue of small replies had no bound. The handler now completes such reads itself; `BulkTlsHandlerTest.requestsNoReadWhileAutoReadIsOff` failed before that change.

## Direct memory and leaks

On Java 25 with a node's options, both of Netty's allocators stop at `MaxDirectMemorySize`. Their `OutOfMemoryError` does not trigger `ExitOnOutOfMemoryError`, so it must be handled: in a read or a write it closes that connection, and its calls are retried.

To look for leaked buffers, add `-Dio.netty.leakDetection.level=paranoid` to `test.jvm.options`, with a small young generation, because a leak is reported only after a collection.
