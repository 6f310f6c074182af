# `verify` passed a table that had lost rows

Date: 2027-01-09. Area: queries. Status: fixed. Ids: rows/14, leads/06, K21.

Found by independent tests of the workers.

**How it showed.** Five bad records or tombstones on a trimmed topic hid five rows that a salvage had given up. A gap also vanished once its log was detached.

**Cause.** A bad record was counted as dead, and also among the positions that its hand-off had skipped. Only attached sources were searched.

**Fix.** The counts cannot tell a skipped dead record from a dead row that the folder has dropped, so they give only a least and a greatest loss. The least is a gap. The rest is reported as `uncertain`, and as a gap if a salvage has left its note. Detached logs are searched too. An exact answer would need each hand-off to count its dead records, which one that copies cached files does not decode.

**Test.** `TopicChangesLongIT.badRecordsHideNoLostRowsFromVerify` and `VerifyIT.aGapOutlastsTheDetachOfItsLog`.

**Cost.** A sound table on a trimmed topic with both transactions and deletes is called `uncertain`, and passes.
