# A collector trimmed a table that had just arrived

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: operator/01.

Found by reading the fix of [keyed/62](../workers/a-log-was-trimmed-under-a-table-that-came-back.md). An independent test of the operator's tools showed it without a race, between two catalogs.

**How it showed.** A collector read its retention. Another table was then relocated to its log, and the collector trimmed records that only the log had. Also, a table that was relocated twice stopped its first log's trimming.

**Cause.** A relocation took no hold at its target, so only the catalog's list of sharers protected the table. The first log's note named the table's second place, and nothing led back there from the third.

**Fix.** `table relocate` takes the hold and reads the floor before it commits, as a joining publisher does. That also protects the table from another catalog's collectors.
Its own collector ends only the holds from before its present schema at a former location, and so spares that of a return which is under way.
A copy keeps its notes of former locations, and a relocation carries them on. The collector tells each of those logs of the table's new place.

A relocation by a bare commit checks nothing, as before, and its table's publisher takes the hold.

**Test.** `StrandedHoldsIT.aCollectorThatBeganBeforeATableCameBackKeepsItsRecords` and `aTableThatIsRelocatedTwiceStopsNoTrimming`.

**Cost.** A relocation that passes its check and is then refused leaves its hold on the copy. A collector there names it, and `table trim --release` ends it.
