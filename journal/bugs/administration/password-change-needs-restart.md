# The runbook's password change did not work

**Found by** independent model testers of the pipeline, twice. `sink update` printed `Updated sink`, and the PostgreSQL sink went on failing.

**Cause.** The password is an environment variable of each worker, which a running process cannot change. The command cannot carry it, because options are replicated and shown.

**Fix.** The runbook now gives a procedure that works without a refused connection: a second user and variable, a rolling restart, and then `sink update`. A worker without the variable names `password_env` in its error.

**Withdrawn.** Commit `53f6039d` gave the PostgreSQL sink `password_file`, which needs no restart. It was taken out again, because it is a feature and this release has only fixes. Such an option must be read again by the probes of an open connection too: with an outdated password they find every other host unreachable, and the log releases no row.

**Test.** `PostgresSinkTest.readsPasswordFromTheEnvironment`
