# A runner had all the server's secrets

Date: 2027-01-09. Area: security. Status: open. Ids: suspects/20, K28.

Found by reading the documents, which named it as a limit.

**How it showed.** The process that ran `SELECT 1` had the server's AWS key in its environment, and the settings of every tenant's stores in its heap.

**Cause.** A runner inherited the environment, and read the whole file of settings.

**Fix.** A runner gets a short list of variables. It asks the server for each table's settings, and the server first takes a cut of that table under the caller's credential. AWS's keys go the same way.
So a fault that shows a runner's memory shows only what reaches its caller's own stores.

**Test.** `RunnersLongIT.aRunnerGetsOnlyTheSecretsOfItsCallersTables` searches a dump of a runner's heap.

**Cost.** A runner asks the server up to once a second for each table that it reads. A variable outside the list does not reach a store's library there.

**Still open.** A runner has the server's user, so code that ran in it could read the file of settings, and the server's environment under `/proc`. Another user takes privileges that the server lacks, and
Java 17 cannot ask the kernel for a sandbox without a native library. Neither was built. Secrets in the variables of Azure's library, and a container's token for AWS, still reach every runner.
