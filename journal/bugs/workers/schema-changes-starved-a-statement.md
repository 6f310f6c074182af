# Changes of schema starved a statement

Date: 2027-01-09. Area: queries. Status: fixed. Ids: outside/07, rows/43.

**Found** by independent tests of attached tables and of rows. A slow DELETE failed after a minute beside a follower of snapshots, or beside added columns.

**Cause.** Any new schema id made it run again, and no claim keeps those changes waiting.

**Fix.** `LaterSchema` carries its changes over if its rows read the same: columns were at most renamed or added, no added one is exposed in an own source, and the other fields are as they were. New rows get nulls for the later columns. Making changes of schema wait for the edit claim would need a new commit rule, and let a slow statement hold them up.
A drop, a widening or a remap still makes it run again, so a minute of those can still fail it.

**Test.** `StatementsIT.addedAndRenamedColumnsDoNotMakeAStatementRunAgain`. `anUpdateKeepsTheValuesThatALaterColumnShows` guards the other side.
