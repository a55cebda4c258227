# `accept_loss` ended the watch for moved keys

**Found by** a model's review of the code.

**Symptom.** After a growth's `job update` and an accepted loss in one partition, a key was saved from two other partitions with no barrier.

**Cause.** The update removed the watch's options, because a truncated log may end before its offsets.

**Fix.** The offsets are lowered to the log's ends. Only a recreated topic ends the watch.

**Cost.** One more request in that update.

**Test.** `LateKeyMoveTest.acceptedLossKeepsTheWatch`.
