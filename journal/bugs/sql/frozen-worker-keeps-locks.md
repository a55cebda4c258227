# A frozen worker kept its locks under a default role or a session pooler

## Found

An independent model tester of the SQL sinks. 60 s after a worker froze, its session was still `idle in transaction`, and its vnodes had committed nothing.

## Cause

A claim ended only sessions with an earlier `backend_start`. A default role sees null there, and behind a pooler it is the age of the server's session.

## Fix

The eviction and the probe run as the login role. A lower generation is ended whatever its age. A session of the same name is spared only if it provably started later. Sessions of another user, as after `sink update`, are ended if the login may do so. If it may not, the sink takes that user's options from the job catalog, and ends them over one more connection as that user. If that login is disabled too, the server allows no remedy, and status reports the lock.

## Cost

Behind a pooler, a late claim can end its successor's session, which then reconnects.

## Test

`PostgresSessionTest.endsFrozenSession*`
