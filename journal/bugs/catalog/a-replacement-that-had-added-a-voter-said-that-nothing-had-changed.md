# A replacement that had added a voter said that nothing had changed

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: N180.

Bug N180, a sibling of B10. Found by an independent test of the promises.

**How it showed.** `voter replace` added the newcomer, which then died, so the removal was rightly refused. The command exited with 3, "Nothing has changed".

**Cause.** It did not record that its first step had changed something.

**Fix.** It records that, and says that the voter was added. A refusal after that exits with 6, "partly done".

**Test.** `VoterReplacementTest`.

**Cost.** None is known.
