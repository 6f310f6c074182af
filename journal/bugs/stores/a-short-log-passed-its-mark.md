# A local log that had gone back, and was still short, passed its mark

Date: 2027-01-08. Area: stores. Status: fixed.

**How it showed.** In the simulation, a lane was published up to 3, and the log was then put back to a copy in which the lane ended at 1.
An ingest that had stalled after its own check appended a record at position 1. A mover read positions 1 and 2, failed at 2, and handed off
position 1 as it does before any bad record. The table then showed a row that no publish had taken, in place of one that it had.

**Cause.** A lane's mark is a hash of the frame at its published end. `FrameMark` took a missing frame for no evidence, "since reading it fails
anyway". That holds only for a reader that reads to the end. A mover keeps what it has read before a failure, and a split or a `LIMIT` may stop earlier.

**Fix.** A lane that ends before its mark contradicts it, so none of its published records is read. Kafka's reader had that rule already.
A mark whose frame was trimmed or is damaged in mid-lane still contradicts nothing.

**Test.** `DamagedLogTest.aLaneThatWentBackGivesNoNewRecordForAPublishedOneThoughItIsStillShort`.

**Cost.** The records that a truncated lane still has can no longer be moved out before the log is detached. They come back when it is attached
again, as the error says. A sound lane costs nothing more, since its end is looked up only if the frame is missing.
