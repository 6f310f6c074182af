# `fedcat sql` waited for ever for a silent server

Date: 2027-01-09. Area: queries. Status: fixed. Ids: faults/03.

**Found** by an independent test of faults. The server was frozen in the middle of a result.

**Cause.** Only a server that had a successor was probed, and only until its first answer.

**Fix.** Every wait of a query or a statement is watched, and fails after six unanswered probes, 5 s apart. gRPC's keep-alive was passed over, since earlier servers close a connection that pings so often.

**Test.** `SqlServerFaultsLongIT.aQueryFailsOnceItsOnlyServerFallsSilent`.

**Cost.** A server that is paused for over 30 s fails the calls of `fedcat sql`.
