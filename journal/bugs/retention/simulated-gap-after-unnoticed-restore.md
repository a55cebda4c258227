# The simulator expected no gap after a restore that a late commit had undone

**Found by** a search over new seeds of the scenario `restores` (73100096).

**Symptom.** `SinksStopOnlyForALoss` failed: a table stayed stopped behind the released rows after a rewind without `--accept-gap`.

**Cause.** The model, not the product. A late commit put restored rows back before the table was read again, so the log counted their retention from their first commit. The model counted from the late one, and took a later restore to be within the retention. The table really lacked released rows, so the stop was right.

**Fix.** A backup keeps the time of the first commit if the loss between was never noticed. No draw changes.

**Cost.** None.

**Test.** `simulation/run --scenario restores --replay 73100096`.
