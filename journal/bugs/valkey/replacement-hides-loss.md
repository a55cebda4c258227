# A Valkey replacement did not notice the loss of its predecessor's rows

**Symptom.** An independent model tester of the Valkey sink replaced a grouped sink, and restarted the server empty within the retention. The counts added up to 500 instead of 5,500, without an error.

**Cause.** After a failover, a vnode without progress starts at the sink's starting position. Nothing checked that the server had the rows before it.

**Fix.** A replacement on the same prefix starts at the lower of that position and the replaced sinks' progress in the server. The log's usual comparison then stops it until a restore or `--accept-gap`. A first claim at a new address without any such progress starts as before.

**Cost.** A replacement that began in an empty server and loses even its first claim also stops, and so does one whose server was flushed on purpose before it.

**Test.** `SuccessionTest.startsAReplacementAtTheProgressThatTheServerHasOfItsPredecessor`
