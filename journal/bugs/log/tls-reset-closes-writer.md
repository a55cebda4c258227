# A connection reset in the TLS handshake closed a writer

In 1 of 12 leader kills, a writer got `PERMISSION_DENIED` with "Connection reset by peer", and closed for good.

Netty wraps a socket error of the handshake in an `SSLException`, and `ClientConnection` took every `SSLException` for a refused certificate. It now looks at the root cause: an `IOException` that is not an `SSLException` becomes `UNAVAILABLE`, which callers retry. Certificate failures and alerts are still refusals.

`SecurityTest.connectionResetDuringHandshakeIsRetryable` resets 500 connections right after accepting them, because the reset races with the client's first write. Without the fix it failed within 0.1 s.
