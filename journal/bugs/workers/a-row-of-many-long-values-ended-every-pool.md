# A row of many long values ended every pool

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N235, N237, N238.

Bugs N235 and N237. Found by an independent test of [the fix of N212](a-confirmed-large-value-could-not-be-read.md).

**How it showed.** `fedcat ingest` confirmed one row of twelve strings of 19 million characters. Each pool that tried to move it ran out of a heap of 2 GiB (N235).
An ingest into a row store and a correction had no limit at all, although the documents promised one (N237).

**Cause.** The limit was on each value, and only the log's encoder checked it. A reader also made a string of the whole record, to check its UTF-8.

**Fix.** `RowLength` bounds a row's strings and binary values together. An ingest checks it for both kinds of store before it writes a batch.
A correction checks the row that results, since several corrections could build a long one. A reader counts the values that it takes, stops at a 64th of its heap
or about 21.6 million characters if that is more, and checks UTF-8 in pieces. So the other columns of a long record can still be read.

A row that is too long for a reader may have been confirmed by an earlier release. So it has an error of its own, `RowTooLongException`, and not that of any misfit, which a salvage
and the collector take for a record that was never a row. Its lane stops, a salvage that meets it fails, and the collector keeps it if it has no copy. A correction that does not lengthen it is allowed.

**Test.** `LongRowsIT` and `LongRecordTest`.

**Cost.** Such rows are refused, with `too_large`. One that is there already needs a heap of 64 bytes for each character, also where a smaller one was enough.
If an operator discards one, a collector with too small a heap keeps the log from there on, until that is discarded too.

**A local log's record** was held whole before it was counted, also by a reader that only passed it. Since 2027-01-09 a reader looks at its length first. One of over a quarter of the heap
is too long for that process, whichever columns are asked for, and is skipped without being read. The test is `LongRecordsTest.aRecordThatIsLongerThanTheHeapFailsOnlyAtItsPosition`.

[A row store's row](../security/a-long-row-of-a-row-store-ended-the-front.md) is bounded too.

**A small heap (N238).** Every reader of a log still took a row of 20 million characters. That ended `fedcat sql` with 96 MiB, and in Chinese a mover with 256 MiB.
A reader now takes at most a sixteenth of its heap in characters. A list of structs takes far more for each, so `NestedHeap` counts the objects of a nested value against a third of the heap.
The test is `LongRecordsTest.aRowThatAnIngestTakesEndsNoReaderWithASmallHeap`. The cost: below 330 MiB, a reader refuses some rows that it could just have read, such as 20 million ASCII letters with 128 MiB.
