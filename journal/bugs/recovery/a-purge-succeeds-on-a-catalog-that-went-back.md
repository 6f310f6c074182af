# A purge succeeds on a catalog that went back

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/95.

**Found by** an independent test of the operator's tools, at e5eb667c.

**How it shows.** The catalog goes back to before a table's first `DELETE`. A purge logs its collector's `The catalog has gone back to an older state`, prints `Erased 0 dead rows` and exits with 0. The deleted row is still stored. With one earlier dead row it is `stuck`, as it should be.

**Cause.** `Purge.search` heeds the collector's failure only if the catalog knows of a dead or corrected row.

**Fix.** A purge that knows of no such row makes the collector's check itself, and fails with its message.

**Test.** `ForgottenWritesIT.aPurgeDoesNotSucceedOnATableWhoseOnlyDeletionIsForgotten`.
