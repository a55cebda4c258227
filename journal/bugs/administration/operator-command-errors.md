# Three commands gave a wrong error, or failed too late

**Found by** a model's review of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `cluster configure --replace-authority` with other coordinators was refused after it had deleted every certificate | The check was in the step after the deletion | It runs first | `DeploymentTest.keepsAuthorityAndCredentialsIfTheirReplacementIsRefused` |
| `node drain` said that a drain cannot finish while the blob nodes were in two failure domains | It demanded three, whereas the leader only keeps each blob's spread | It demands three other nodes, in as many domains as are up with the draining one | `NodeCommandTest` |
| An upgraded coordinator among earlier ones advised an empty disk or `force-join` | A peer that refuses counted as one that is absent | It shows that refusal instead | `GroupJoinerTest` |

**Cost.** None.

`GroupJoinerTest` fails without its fix.
