# A relocated store lacked the marker that its backup knew

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N243.

Bug N243. Found by an independent test of the operator's tools.

**How it showed.** A file store was copied and relocated after a backup, as the documents said. The salvage of that backup refused the new place, which lacked the former marker. Nothing was lost, and the error's own advice worked.

**Cause.** The documents left the marker out of what to copy.

**Fix.** They name it, and the runbook says what to do about an earlier copy. The salvage still asks for the marker, since on an empty mount point every file would seem lost.

**Test.** The finder's script, with the marker copied. No code changed.

**Cost.** None.
