# A runner that froze as it started failed every query

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/55.

**Found** by an independent test of the clients. A runner was stopped before its first heartbeat. Its query, and later ones, waited for two minutes and then failed.

**Cause.** Silence counted only from the first beat, and a call whose runner could not start was not repeated.

**Fix.** A runner beats before it does anything else, and silence counts from its start. A call whose runner fell silent there gets another, twice at most.

**Test.** `SqlServerFaultsLongIT.aRunnerThatFreezesAsItStartsIsReplaced`.

**Cost.** A JVM that takes over 15 s to reach its main class is replaced.
