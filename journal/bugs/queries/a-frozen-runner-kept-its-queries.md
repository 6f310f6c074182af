# A frozen runner kept its queries

Date: 2027-01-09. Area: queries. Status: fixed. Ids: faults/02.

**Found** by an independent test of faults. A new query waited for its whole time limit.

**Cause.** A runner counted as fit while its process existed.

**Fix.** Runners send a heartbeat on their standard output. One that is silent for 15 s is killed, and its calls that had sent no rows and changed none are repeated.

**Test.** `SqlServerFaultsLongIT.aFrozenRunnerIsReplaced`.

**Cost.** A runner that is paused for longer loses its running query.
