# The model tests had no fault within a commit

**Symptom.** A model's audit of the tests found that `ValkeyModelIT` had missed lost and doubled rows, and that `KafkaSinkModelIT` drained its sink before every backup.

**Cause.** Their faults fell between transactions. The Valkey model also has so few groups and vnodes that nearly every commit is one script.

**Fix.** The Valkey model ends with sinks of hundreds of groups, behind a proxy that closes each connection at its second script. It fails on both seeds if the sink merges changes across vnodes again. A second Kafka test holds transactions open by a produce quota, and then kills the workers, kills the broker, and restores a backup with those transactions. It ends with `--trust-target` on a new topic. Neither found a further bug.

**Failed attempt.** Moving the model's existing sinks behind the proxy did not catch the planted bug.

**Cost.** The Kafka test took 82 s on an overloaded machine. Not measured on an idle one.

**Test.** `ValkeyModelIT`, `KafkaSinkModelIT.deliversEachChangeOnceAfterFaultsWithinATransaction`
