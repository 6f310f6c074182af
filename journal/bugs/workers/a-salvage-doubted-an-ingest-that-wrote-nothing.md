# A salvage doubted an ingest that had written nothing

Date: 2027-01-06. Area: workers. Status: fixed. Ids: N22.

Bug N22, which the fix of N13 caused. Found by an independent test of the operator's tools.

**How it showed.** An ingest that a broken row store had refused was refused again after the salvage, since it "may have written up to row 0".

**Cause.** A salvage marked the note of every unfinished ingest as in doubt.

**Fix.** It leaves alone a note which says that no row was written.

**Test.** `ResumableIngestIT.anIngestThatTheBrokenStoreRefusedGoesInAfterTheSalvage`.

**Cost.** None.
