# `sink add --from` refused retained epochs after a restart of the writers

**Found by** an independent model tester of the consumers.

**Symptom.** After a rescale, "epoch 55 is not retained", although `--from retained` delivered its rows.

**Cause.** `EpochPoints` required one checkpoint for each epoch of the range, and each generation skips two epochs.

**Fix.** It tests whether the history has evicted a checkpoint of the range instead. The range that a refusal suggests is still the one in which no vnode has released anything.

**Cost.** The command fetches the whole history.

**Test.** `EpochPointsTest`.
