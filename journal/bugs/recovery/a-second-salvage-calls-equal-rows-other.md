# A second salvage calls equal rows `other`

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/86.

**Found by** an independent test of [the fix for an earlier release's discard](a-second-salvage-exported-discarded-rows.md).

**How it shows.** A table without a key is salvaged and discarded, and no copy of its lost rows was left. After the next salvage, `missing` has one of four lost rows. The others are equal to it or to a row of the table, and go to `other`. Ingesting `missing` and discarding loses them.

**Cause.** `DiscardedRows.post` leaves no note if the discard gave up no row. `noteIfUnknown` then takes it for an earlier release's, and the export compares by values.

**Fix.** Every discard of a salvage leaves a note. An earlier release's may have had no row to note either, so the salvages since count the rows that they give up, and the export compares by values only if it finds more than those. It then says so.
If loaded files, which have no copies, were lost too, the count can hide an earlier discard's rows. They are then `missing` again, which is the open bug recovery/59.

**Test.** `DiscardedRowsIT.equalRowsAreAllMissingAfterADiscardThatHadNoRowToNote`.
