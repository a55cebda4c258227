# A schema id was read in the wrong registry context

**Found by** an independent model tester of the Kafka source, by reading.

**Symptom.** A record is decoded by the default context's schema of the same id, which can give other values.

**Cause.** Each context has its own ids. Confluent's registry picks the context by the request's `subject`, which the source did not send.

**Fix.** It sends `TOPIC-value` or `TOPIC-key`, and asks again without it after the status 400, 403, 404 or 422. References inherit their parent's context. This follows the registry's source; no real registry was run.

**Cost.** A second request for an id that the subject lacks.

**Test.** `SchemaRegistryTest.readsAnIdInTheContextOfTheTopicsSubject`.
