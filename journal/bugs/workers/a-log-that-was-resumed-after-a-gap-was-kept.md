# A log that was attached again after a gap was kept

Date: 2027-01-09. Area: workers. Status: fixed. Ids: stores/72.

Found by an independent test of the stores.

**How it showed.** The collector took the records below the first start for ones that a mover had left out, and kept the log until a discard.

**Cause.** The catalog forgets where a source was attached once its log is attached again.

**Fix.** A table notes that position beside the log when it joins.

**Test.** `StrandedHoldsIT.theRecordsBetweenALogsAttachmentsAreNotKeptAsUncopied`.

**Cost.** A source that an earlier release joined has no such note, so it may still need the discard.
