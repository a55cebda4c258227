# A hash that another client deleted or expired restarted its sums

**Found by** a model's audit of the manual, which admitted it. After `DEL`, the sum of 1 and 2 was 2.

**Cause.** The script took an absent hash for a new key.

**Fix.** A grouped sink lists each key that it creates. A row for a listed key without a hash stops the sink before the script's first write. A sink that empties a hash removes its entry. Release 0.4.0 would not, so the list starts at feature level 0.5, and lacks the keys from before.

**Not fixed.** A hash that another client changes or restores. A copy or a digest of each row would show that, but these writers change a hash rightly and would not update it: a job of another cluster on release 0.4.0 that shares the prefix, and an operator who corrects a key as an error asks. The sink sees the same hash in each case. Expected failure: `ServerFaultTest.stopsAtASumThatAnotherClientHasRestored`.

An independent model tester also showed that a deleted hash goes unnoticed if another sink of the prefix creates it again first, because the list does not say whose fields existed. No fix was tried. Expected failure: `stopsAtADeletedSumWhoseHashAnotherWriterHasCreatedAgain`.

That tester also followed the error's advice, and got 0 for a sum of only nulls, because the key's internal counts remained. The error now names their hash too, and says to remove the list of missing keys (`SuccessionTest.namesTheCountsOfADeletedHashInItsAdvice`).

**Cost.** For scripts of 128 keys with a count and a sum, on a busy machine, three alternating runs of 128,000 keys: a new key took 6.1 to 7.2 µs in the server instead of 4.8 to 5.3, and an existing one 4.4 to 5.8 µs instead of 5.6 to 5.7. The list takes one hash field for each key.

**Test.** `ServerFaultTest.stopsAtASumThatAnotherClientHasDeletedOrExpired`, `continuesAKeyThatAnotherSinkHasDeleted`, `recordsNoKeyBeforeTheFinalization`
