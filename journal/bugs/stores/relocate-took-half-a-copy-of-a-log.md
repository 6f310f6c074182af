# `table relocate` took a copy of a log that lacked its middle

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N20.

Bug N20. Found by an independent test of the operator's tools.

**How it showed.** A local log was relocated to an interrupted copy. Scans then failed, and after one more ingest the way back was refused.

**Cause.** The check read only the first record of each lane, and the lane's two ends.

**Fix.** It reads every row that a log or a row store shows.

**Test.** `LocalLogChangesIT.aLogIsNotRelocatedToACopyThatLacksItsMiddle`.

**Cost.** A relocation takes as long as a scan of the source. It was not measured.
