# A salvage called a log with a hole sound

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N54.

Bug N54, a gap in the fix of N37. Found by an independent review, and then shown by a test.

**How it showed.** A segment in the middle of a local log's lane was deleted. The salvage found nothing missing.

**Cause.** A log's check looks only at the two ends of each lane.

**Fix.** The salvage reads all that the logs should have, and fails with the lane and the way to go on.

**Test.** `BrokenStoresIT.aSalvageDoesNotCallALogSoundThatHasLostASegmentInItsMiddle`.

**Cost.** It reads the records that have not moved; not measured.
