# Connector isolation

A plug-in could stop every job of a worker. `abort` ran on the reader loop, and `isSelfPaced`, `canAddSplits` and the `toString` of exceptions on the writer loop. Some `Error`s ended the worker, and others were lost, so that their lane waited for ever. A hung poll kept its actor from ending a cut, and the late checkpoint could take the whole worker out of service. Exception messages, which can quote a row, went to the status. The code is in `io.epochlog.client.isolation` and `PollWatchdog`.

`ConnectorIsolationIT` runs 25 such faults on one worker. On `d15c373` it fails at its first step, because many of them appear in no status within two minutes. The options below were compared by reasoning.

## Where connectors run

A process for each connector would also confine heap exhaustion and `System.exit`, at the price of copying every row and of a JVM for each plug-in. Connectors stay in the worker, on threads that can be abandoned. A Java thread cannot be killed, so abandoned ones are counted for each job or sink, and their memory stays charged.

## Sinks

An abandoned commit may still complete. That is a commit with an unknown outcome, which the compare-and-set of the progress already covers.

The lane frees its frames when it abandons a call, so the call must never decode again. Decoding is therefore a marked section: a call is not abandoned inside it, and cannot enter it afterwards.

The wait between the abort and the abandonment doubles. With a fixed one, a slow sink whose `abort` does nothing would never finish a claim that it used to finish.

A wrong guess was that a new connection is enough. The test's hung commit kept SQLite's write lock, and its successor waited for that lock for ever. Calling `close` beside the hung call would break the promise that calls never overlap, and a rollback followed by the late call could commit progress without rows. Releasing locks is now the duty of `abort`, and SQLite's closes its JDBC connection.

## Sources

| Option | Outcome |
|---|---|
| Abandon a poll that delays a barrier | A source whose first poll takes seconds would never make progress. |
| Cut the earlier rows out of the buffer that the poll is filling | A data race with arrays that grow. |
| Give each poll its own buffer, and let cuts go on without it | Chosen. Rows and offsets are accepted together when the poll returns, in whichever cut is open. |

A poll that follows a partly filled buffer now costs one copy of its rows. A busy source fills a buffer in one poll and copies nothing. [memory-budget.md](memory-budget.md) has the benchmark of both changes.

## Messages

No filter can recognize a row value in a message, so unexpected exceptions are shown as classes and lines only. Calls that cannot have seen a row keep their messages, because those name the wrong option or the unreachable server.
