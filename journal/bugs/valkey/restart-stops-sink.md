# A Valkey restart stopped the sink with a false error

**Symptom.** An independent model tester of the main job restarted a server that took 18 s to load. The sink was `stopped` for lack of an append-only file, and `sink wait` failed.

**Cause.** `INFO` reports `aof_enabled:0` while the server loads that file.

**Fix.** `loading:1` is checked first, and is retried.

**Cost.** None.

**Test.** `ServerFaultTest.retriesWhileTheServerLoadsItsFile`
