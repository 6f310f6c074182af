# A voter that was restored later undid every commit

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: N3.

Bug N3. Found by an independent test of the operator's tools.

**How it showed.** A backup was restored on three voters. The one restored last stayed down, the operator vouched for the other two, and they saved a commit. The third came up, the leader was killed,
and the catalog went back to the backup without a warning.

**Cause.** A restore's snapshot has term 1, and the time of the restore as its index. The first leader also led in term 1, so the later snapshot passed for a longer log than the leader's, and won the next election.

**Fix.** A restore also records term 1 as used. Every leader then has a later term, so any log with a saved commit is ahead of any restore's snapshot. No rule of the elections changes: this is Raft's own condition that a node's term is at least that of its last entry.
The late voter wins no election against such a log, and [acknowledges nothing](a-voter-acknowledged-what-it-did-not-store.md). It logs an error that says to empty its directory.

**Test.** `RestoringTest.aVoterThatWasRestoredLaterIsBehindEveryCommit`.

**Cost.** The late voter serves nothing, and helps to save nothing, until it is emptied.
