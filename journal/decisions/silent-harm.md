# Showing dead letters, and renewing certificates and passwords

## Problem

A model user of 0.5.0 let a producer add one field. All 6,000 later events became dead letters, while the status said `running`, with no lag, warning or metric. The same user renewed a worker's certificate in time. The worker kept the old one, could not reconnect after its expiry, and nothing had warned of it.

## Dead letters

| Where the count lives | Result |
|---|---|
| In each split's offset | Exact and durable for sources. It needs a new offset format at feature level 0.6, and does nothing for sinks. Not built. |
| In the metadata of the dead-letter group's offsets | Release 0.5.0 parses that text as one number, and Kafka expires idle groups. Not built. |
| A replicated counter | One more Raft command for a figure that the dead-letter topic or table already holds. Not built. |
| Only in each worker's metrics | The status, which that user looked at, would still show nothing. |
| Workers report cumulative counts, and the leader sums them in memory | Chosen. |

A connector calls one listener after the commit that holds the letters, so a repeated transaction counts once. A report has a counter id and a cumulative count, so a repeated or late report adds nothing. It carries the age of the last letter and no time of day: otherwise a new leader would take old letters for new ones, and warn again.

The price is that a new leader forgets the letters of sink tasks and writers that have ended, and that a crash between a commit and its report leaves that commit uncounted. Alerts use only increases. A sink's reason omits the database's own message, which may quote the row.

## Certificates

| Option | Result |
|---|---|
| Read the files at each connection | File I/O and a new TLS context on the event loop, for up to 16,384 connections. |
| A key manager that delegates to the present files | Covers no new authority, and BoringSSL's contexts cache key material. Not tried. |
| A thread that hashes the three files every 2 s, and replaces both contexts | Chosen. It also follows a swapped symbolic link, which is how Kubernetes updates a secret. |

A renewal writes two files, so the watcher can see a certificate beside the former key. A signature now proves that they match, at the start too. A certificate of another role is refused, because the process would then fail every request.

The expiry travels with the node's version in its heartbeats. The certificate of the handshake would have needed no new field, but a long-lived connection would show the old one after a renewal. A fixed warning period of 30 days would warn for good about certificates that last a day, so it is at most a quarter of the validity; cert-manager by default renews with a third left.

## Secret files

`ConnectorOptions.findSecretVariable` returns the file form of each key, so connectors need no code for it, and Valkey's own reader of `password_file` is gone. My first version missed that a PostgreSQL session kept its password for its probes. After a rotation, every standby would have counted as unreachable until the session ended, and a promotion would have gone unnoticed. Each probe now reads the file. A worker of 0.5.0 would ignore the option and connect without a password, so it needs feature level 0.6, except in Valkey, which had it.

## Tests

`DeadLetterStatusIT`, `CredentialWatcherTest`, `ConnectorOptionsTest` and `alerts-test.yaml`.
