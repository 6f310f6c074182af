# A former reader stopped the trimming of another tenant's log

Date: 2027-01-09. Area: security. Status: fixed. Ids: security/20.

Found by an independent test of security.

**How it showed.** A tenant copied a log's identity from a cut into a table of its own. The owner's collector waited for that table's hold for ever.

**Cause.** A collector believed each table that it could not read. Since the fix of K1 it also believed one with the log's checksums, which a cut shows too.

**Fix.** A real reader writes to the log's boards before it publishes, which a tenant without access cannot. So a collector passes over a table that its list of locations keeps from the log, and that no board knows.
It does so only while the permit was given in this very place, since a copy may be from before a real reader joined. A table that it cannot see counts as kept out if the list gives the place to no other namespace.

**Test.** `SharedLogHoldsIT.aTableThatCopiedALogsBoundsStopsNoTrimming` and `aLogThatWasPutBackWholeDoesNotMakeAReaderPassForSuchATable`.

**Cost.** A real reader that the list leaves out, or that the collector cannot see, is no safer than another catalog's table if a volume's snapshot is put back.
