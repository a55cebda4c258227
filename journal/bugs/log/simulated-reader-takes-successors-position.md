# A simulated reader took a position of its successor

**Found by** a search over new seeds of the scenario `consumer` (73100325).

**Symptom.** A reader was refused, because its position was one epoch beyond the end of the log.

**Cause.** The harness, not the product. It read the stored positions after the response to `OpenReader`, which was delayed while a later reader stored a newer epoch. An application reads them before it opens a reader.

**Fix.** The simulated reader ends as fenced in that case, but only if the metadata shows that it was superseded.

**Cost.** None.

**Test.** Seed 55 of that scenario, which `SimulationTest` runs.
