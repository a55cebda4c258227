# Dead letters throttled their partition

**Symptom.** After an outage of the dead-letter topic, a job saved about 70 rows/s for minutes, without an error. No outage is needed: of a live stream of 1,000 records/s with 2% invalid ones, a job with the default options had saved 4,312 of 29,400 rows 3 s after the last record. Release 0.3.0, which writes no backups, had saved all.

**Cause.** A partition waits at a rejected record until its backup is durable, and then announces input. The scheduler ends a sleep for only 16 announcements, so that a steady source collects its rows into few polls. After that, each sleep of up to 500 ms passed one chunk, and the chunks of a live stream hold a few records each. The wait for an Avro schema took the same path.

**Wrong guess.** That catching up is slow. A backlog from before the submission comes in large chunks, and 30,000 such records were saved at the first check, after 2 s.

| Option | Verdict |
|---|---|
| Request the backups of all queued chunks at once | Not built. It copies up to the whole fetch buffer, and a bound on it would bound the rate again. |
| Poll a waiting reader every 2 ms | Not built. It spins during an outage. |
| The reader says that its input is blocked, and the next announcement then always wakes it | Built, as `SourceReader.hasBlockedInput`. The same run saved all 29,400 rows. |
