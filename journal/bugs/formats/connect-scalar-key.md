# `$key` stored Kafka Connect's envelope

**Found by** an independent model tester who read other projects' bug reports.

**Symptom.** 100 of 100 primary keys were the text of the envelope.

**Cause.** `key_format: auto` read a whole key as text.

**Fix.** With an `envelope`, a key in one is read by its payload.

**Cost.** A job that has stored such keys gets other keys from now on, unless it sets `key_format: text`.

**Test.** `ConnectRecordTest.wholeKeyIsThePayloadOfItsEnvelope`.

**Regression.** An independent model tester showed that this cost doubled the keys of an upgraded job, with no error. The submission now stores `key_payloads`, and a job without it keeps its keys. Test: `onlyAJobThatHasStoredNoEnvelopeAsAKeyGetsPayloads`.
