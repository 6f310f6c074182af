# A half-fed old disk passed for complete, and saved commits were lost

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: N112.

Bug N112, which [the fix of D13](one-of-two-voters-waited-for-an-operator.md) caused. Found by an independent test of that fix.

**How it showed.** With two voters, one on an old disk was fed only in part before the other's disk died. Both then served version 19, where 62 had been saved. Two bad disks are beyond A1, but until then they had only stopped service.

**Cause.** A voter counted as having kept up after the first entry that a leader added to its log, however old that entry was.

**Fix.** The entry must be of the leader's own term, so that all that was committed lies before it.

**Test.** A case in `TwoVotersTest`.

**Cost.** None.
