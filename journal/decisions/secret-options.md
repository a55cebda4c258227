# Keeping secrets out of job options

## A password in place of a variable's name

`password_env: Tr0ub4dor_3` passed the syntax check, entered the Raft log, and came back in the worker's error.

| Option | Result |
|---|---|
| Require upper case | Refuses valid names, and accepts some passwords. |
| Require the variable in the submitting shell | Breaks the documented setup, where only workers have it. |
| Store a salted hash, which workers match against their names | Always submits, but replicates a password hash that can be attacked offline. |
| The leader checks against the workers' names | Chosen. |

Workers have no listener, so they send their names in the first heartbeat, and again when a new leader asks. A new leader answers an unknown name with a retryable error for two worker timeouts. The check runs before the proposal and not in the state machine, because a refused entry would already be on disk. It finds connectors in a request by reflection, so a new command cannot forget it.

The cost is one new refusal: submitting when no worker and not the shell has the variable.

## Iceberg properties

A denylist missed `gcp.auth.credentials-json`, and 11 of the 13 cases in `IcebergOptionsTest`. A list of exact public keys would refuse most settings of every new object store. The rule in between allows a key by its last word, such as `region` or `timeout`, and any boolean. Keys whose tail the user chooses, such as headers, are excluded.

Workers parse stored options with the same code, so a stricter rule would have stopped running jobs at the upgrade. `ConnectorOptions.isStored` limits it to new input.
