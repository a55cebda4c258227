# Two fault tests needed their faults to end within 30 s

**Found by** CI runs on an overloaded machine. `EncryptionIT` and `ConsumerIT` waited for a checkpoint until their timeout.

**Cause.** The tests, not the product. Their rate-limited input lasted 27 s and 30 s. If the kills and restarts took longer, the job had ended, and an ended job completes no checkpoint. `ConsumerIT` could also pass without its later faults.

**Fix.** The input lasts 200 s at the same rate, and the last update raises the rate as before. The faults and the assertions are the same, and `ConsumerIT` now also requires all its rounds of faults.

**Cost.** Both tests deliver about seven times as many rows.

**Test.** Both classes passed at a load average of 140 on 24 cores.
