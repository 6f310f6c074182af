# Dropped sources and pins were in no budget

Date: 2027-01-06. Area: security. Status: fixed. Ids: C17.

Bug C17. Found by an independent test of the budgets.

**How it showed.** On a heap of 128 MiB, a tenant dropped 10,000 sources with long locations, filled its share with tables, and sent one commit of 120 wide tables. The voter ran out of memory, and again at its next start.

**Cause.** Dropped sources and pins took up to 23 and 40 MB that nobody was charged for. And a commit was built in full, up to a fixed 64 MiB, before the budgets judged it.

**Fix.** A dropped source counts among its namespace's definitions until it is forgotten. It costs less than a live one, so no drop is refused. Pins get 1/64 of the heap, shared among principals. A commit is refused as soon as what it defines passes an eighth of the heap, which is checked for each source of a new table. The list of refused commits, which could hold a quarter of a million names, is bounded by their number too.

**Test.** `BudgetTest.droppedSourcesAreChargedUntilTheyAreForgotten`, `onePrincipalsPinsLeaveRoomForAnothers` and `aCommitIsRefusedBeforeItHasBuiltMoreThanTheHeapHasRoomFor`. `FullHeapIT.whatTheLeaderAdmitsEveryVoterCanSnapshotAndLoadAgain` fills a small heap with each kind of request. It showed more gaps. With every budget full, a leader of 128 MiB answered `overloaded` for good, since up to 16 MiB of unsealed history, and the node's own needs, were in no budget. Now history is sealed at 1/64 of the heap, and a heap of under 240 MiB counts for less. A voter of that size also ran out of memory while commits of 3 MiB were retried, so a write may take only 1/32 of the heap as it counts.

**Cost.** Dropping a table frees the room of its locations only after a week. Below a heap of 240 MiB all budgets are smaller, and below about 180 MiB so is the largest write. Below 512 MiB, one commit can define less than before, and below about 300 MiB fewer than 10,000 pins fit.
