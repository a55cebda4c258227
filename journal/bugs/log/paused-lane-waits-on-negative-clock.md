# A lane that started paused could wait for ever

**Finder:** the simulator, seed 73103441 at `f5ba216e`.

**Symptom.** The lane showed "the sink has not answered a request to start for 2 s" until the run ended, 78 s later.

**Cause.** A retry's delay is reduced by the time that the failed claim took. A paused lane creates its sink without recording that start, so the time was the monotonic clock's own value. The clock may be negative, and the delay then grew by years. Linux's is not, so only the delay was lost there.

**Fix.** The start is recorded. With that line alone the seed passes on `f5ba216e`. It costs nothing.

**Test.** `PausedStartTest`.
