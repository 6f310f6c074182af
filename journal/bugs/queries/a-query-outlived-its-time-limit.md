# A query outlived its time limit by 2 s

Date: 2027-01-09. Area: queries. Status: fixed. Ids: K44.

**Found** by an earlier check of the promises, with a query that DuckDB cannot interrupt.

**Cause.** It was asked to stop at the limit, and killed 2 s later.

**Fix.** It is asked earlier, and killed at the limit. Killing at once would cost a warm runner at each timeout.

**Test.** `SqlServerFaultsLongIT.aQueryThatCannotBeInterruptedGetsNoTimeBeyondItsLimit`.

**Cost.** A query loses a twentieth of its time, at most 2 s.
