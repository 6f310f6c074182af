# A principal kept a SQL server starting runners

Date: 2027-01-09. Area: security. Status: fixed. Ids: K26.

Found by reading the documents, which named it as a limit.

**How it showed.** A principal used a new key for each query. Each started a JVM, and the second ended another principal's idle runner.

**Cause.** Slots were shared out by principal, but starts were not, and room was made by age alone.

**Fix.** `StartLimit` paces each principal's starts, whatever their reason. Room is made at the cost of the principal that has the most runners.

**Test.** `RunnersLongIT.aPrincipalWithEverNewKeysIsPacedAndLeavesAnothersRunnerAlone`.

**Cost.** A principal that needs a new runner for every query gets one query in 10 s.
