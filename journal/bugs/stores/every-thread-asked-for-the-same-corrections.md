# Every thread asked for the same corrections

Date: 2027-01-10. Area: stores. Status: fixed.

**How it showed.** PostgreSQL's processor time in `bench-queries tidewater` [rose from 2.3 to 4.2 s](../../runs/the-baseline-and-what-the-fixes-cost-at-01f2be88.md) for a million events.

**Cause.** We suspected the check for a primary in each transaction, but that shares a round trip. `KnownCorrections` had lost its lock, so that callers would not wait in turn for a store that is down. A query checks 16 files at once, and each thread then asked for each lane's new revisions.

**Fix.** Threads that ask for the same revisions share one answer, through `SharedReads`. One run each gave 3.7 s without sharing, and 2.2 with a variant in which all of a lane's callers waited for one. The check for a primary is as it was.

**Test.** `KnownCorrectionsTest`.
