# `verify` counted the positions that a log had skipped as lost rows

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N61.

Bug N61b, a gap in the fix of B36. Suspected by an independent test of restores, and then shown by a test.

**How it showed.** A log was attached again under its name, at a later start. The catalog did not count the positions in between as skipped, so `verify` would report them as lost once they were trimmed.

**Cause.** Only the first log of a name had the positions below its start counted.

**Fix.** Each has those counted that its namesake had not published.

**Test.** `LogSourceTest.thePositionsThatALogSkipsWhenItIsAttachedAgainAreNotCountedAsLost`.

**Cost.** None.
