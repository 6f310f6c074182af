# A runner lacked the variable of a password

Date: 2027-01-09. Area: queries. Status: fixed.

Found by an independent test of the SQL server.

**How it showed.** A Kafka password given as `${env:KAFKA_PASSWORD}` worked in `fedcat sql`, but the SQL server said "Invalid username or password".

**Cause.** Since af069b03 a runner gets only some of the server's environment, so Kafka's `EnvVarConfigProvider` did not find the variable.

**Fix.** The server puts such variables into the settings as it grants them, within the provider's `allowlist.pattern`. So only a runner whose caller reads that store gets them.

**Test.** `RunnerSettingsLongIT.aRunnerGetsOnlyTheVariablesThatItsSettingsName` looks into the runner's heap. It does not log in to a broker.

**Not covered.** A provider or login class of the user's own that reads the environment by itself.
