# Ten sinks take all connections of a server

Each PostgreSQL sink planned up to 16 sink tasks, whatever its load and however many sinks used the server. Ten sinks therefore needed 160 of 100 connections. A connected sink task never gave up its connection, so every sink had some that could not connect, and stalled.

## Options

Only the last was built.

- A pool in each worker cannot know the other workers' use. A connection also holds a claim, temporary tables and a name by which its successor evicts it.
- Slots in the server, as advisory locks, work across clusters. But a sink task must connect to ask for one, and 160 of them would claim again and again.
- The leader plans fewer sink tasks. It already divides memory in this way, and fewer sink tasks also make larger transactions. Sink tasks report the server's quota and their utilization. Nothing is replicated, and no row depends on the result.

With more sinks than connections, each sink task disconnects for its part of the time.

## Result

Ten default sinks on a server with 100 connections all had a lag of 0 after 40 s.

## What remains

A sink learns its quota only by connecting, so a burst of submissions can fill the server for a few seconds. The thresholds of 20% and 80% utilization were chosen, not tuned.
