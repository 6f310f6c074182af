# A log that was attached again after a gap was kept

Date: 2027-01-09. Area: workers. Status: open. Ids: stores/72, recovery/55.

Found by an independent test of the stores.

**How it showed.** The collector took the records below the first start for ones that a mover had left out, and kept the log until a discard.

**Cause.** The catalog forgets where a source was attached once its log is attached again.

**Fix.** A table notes that position beside the log when it joins, and `table attach` does so before the catalog forgets it.
If an earlier release did both, the catalog still has the sum of the source's first positions. The collector lets the missing records go if they are one run at the start of each lane, and give exactly that sum.
That needs the attachments to be searched oldest first. Their order was at first that of a hash set, so the test failed now and then.

**Test.** `StrandedHoldsIT.theRecordsBetweenALogsAttachmentsAreNotKeptAsUncopied`.

**Cost.** One more read for `table attach`.

**What cannot be known.** That sum also counts the positions that hand-offs skipped, as in a topic or an edited table, and the first positions of lanes that moved nothing. A later first position then looks the same as a mover
that left the first records out. So if an earlier release attached such a log both times, and no collector ran in between, the records are kept until a discard. The script `recovery/55` shows it.
