# A runner had all the server's secrets

Date: 2027-01-09. Area: security. Status: fixed. Ids: suspects/20, K28.

Found by reading the documents, which named it as a limit.

**How it showed.** The process that ran `SELECT 1` had the server's AWS key in its environment, and the settings of every tenant's stores in its heap.

**Cause.** A runner inherited the environment, and read the whole file of settings.

**Fix.** A runner gets a short list of variables. It asks the server for each table's settings, and the server first takes a cut of that table under the caller's credential. AWS's keys go the same way.
So a fault that shows a runner's memory shows only what reaches its caller's own stores.

**Test.** `RunnersLongIT.aRunnerGetsOnlyTheSecretsOfItsCallersTables` searches a dump of a runner's heap.

**Cost.** A runner asks the server up to once a second for each table that it reads. A variable outside the list does not reach a store's library there.

**Azure's variables** and a container's token for AWS are now granted like AWS's keys: `RunnerSettingsLongIT.aStoresOwnClassFindsTheVariablesThatItsSettingsName`.

**The second fix** is [namespaces](../../decisions/confined-runners.md), tested by `WallsTest` and `RunnersLongIT`. Before it, a runner had the server's user, so code that ran in it could read the file of settings, and the server's environment under `/proc`. Another user takes privileges that the server lacks.

**Landlock was built, and not merged.** A small JVM closed the stores file, the private key and the credential file through JNA, and then became the runner.
Landlock can only be told what is open, so whatever appears later beside or above such a file is closed too. A call that needed such an entry started over in a new runner.
It was tried as an ordinary user, with the stores file in that user's home:

| Tried | Outcome |
|---|---|
| Statements and queries, also on a store that was made after the runner's start, on JDK 17 and 25 | right |
| `table relocate` to a new directory in that home, and then an `INSERT`, on JDK 17 | failed with "may or may not have been saved", since a call cannot start over once it has used its table |
| A runner's heap dump into that home, on both | `Permission denied` |
| A kernel without Landlock | not tried |

It would also have left that user's other files open: other tenants' local stores, keytabs and `~/.aws`. A mount namespace could hide single files, but many containers forbid one. That was not built.
