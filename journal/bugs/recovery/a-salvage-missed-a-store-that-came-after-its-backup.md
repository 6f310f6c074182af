# A salvage missed a store that came after its backup

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: A36.

Bug A36. Found by an independent test of the operator's tools.

**How it showed.** A file store was copied and relocated after a backup. The salvage of that backup looked at the old place, kept 10 of 30 rows, and said nothing of the new one.
A relocated row store, and a row or file store that was attached after the backup, were missed likewise.

**Cause.** Only the lost catalog knew the place.

**Fix.** Rows go missing only when a collector frees them, so the collector now first notes the table's row and file stores in the log or row store that it frees them from.
The salvage reads the last such note from after its backup. If that names a store which the table lacks, it changes nothing, and gives the command that relocates or attaches it.
`--ignore-other-stores` goes on without a store that is gone. The salvage does not follow a note by itself, since whoever shares a log can post one.

An independent test then found that a column which was added before the store was attached again showed a lost column's values. The salvage now leaves such a column out.
[N225](a-remapped-new-column-showed-a-lost-ones-values.md), [N226](../stores/a-detached-store-took-the-note-of-places-along.md) and [N227](a-salvage-missed-a-field-that-came-after-its-backup.md) mend what this left.

A first attempt had `table relocate` leave the note. It was given up, and would have missed every change that was made through the API.

**Test.** `ChangedStoresSalvageIT`, the four tests named `theOperatorIsLedTo…`, and the finder's script.

**Cost.** For a table whose definition has changed, each round of the collector reads each log's holds and one lane of each row store once more, and writes once after each change. Not measured.
Whoever can read a log's holds sees where the table's other stores are. A store that is too full for the note is collected first.
An earlier release left no notes, and a store that is deleted or lost takes its note with it. The runbook therefore still asks the operator to think of such changes.
