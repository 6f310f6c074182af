# `changes` printed a replayed row again

Date: 2027-01-09. Area: workers. Status: fixed. Ids: leads/03, K9.

Found by an independent test of earlier leads.

**How it showed.** After a replay of equal records, `changes` printed their rows a second time.

**Cause.** A record of the same order replaced its key's row, which so got a new origin.

**Fix.** `Repeats` compares such a record with the published row, and leaves that in place if they are equal.

**Test.** `KeyHistoriesIT.aRepeatedRecordLeavesItsRowInPlace`.

**Cost.** A round reads the rows that its records tie with. That matters with a coarse order, such as a date. Not measured.
