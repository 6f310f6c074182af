# A runner lacked the variable of a password

Date: 2027-01-09. Area: queries. Status: fixed.

Found by an independent test of the SQL server.

**How it showed.** A Kafka password given as `${env:KAFKA_PASSWORD}` worked in `fedcat sql`, but the SQL server said "Invalid username or password".

**Cause.** Since af069b03 a runner gets only some of the server's environment, so Kafka's `EnvVarConfigProvider` did not find the variable.

**Fix.** The server puts such variables into the settings as it grants them, within the provider's `allowlist.pattern`. So only a runner whose caller reads that store gets them.

**Test.** `RunnerSettingsLongIT.aRunnerGetsOnlyTheVariablesThatItsSettingsName` looks into the runner's heap. It does not log in to a broker.

**A login class of the user's own** had the same fault, though 30b91500 gave it the whole environment. To do so again would show every tenant's passwords to every runner, and the server cannot know which variables a class reads.
So the store's setting `fedcat.variables` names them, which is an upgrade step. A runner starts before its caller is known, so it adds them to what `System.getenv` shows. Native code does not see them.
`RunnerSettingsLongIT.aStoresOwnClassFindsTheVariablesThatItsSettingsName` has such a class, which lists the variables that it finds.
