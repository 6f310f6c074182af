# A snapshot mended no row that was completed before the upgrade

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/39.

Found by an independent test of the core.

**How it showed.** A new snapshot's row was set aside, and the table kept a stale one that 30b91500 had completed with a long value.

**Cause.** Below level 14 a completed row lies in the lane of statements, and a snapshot replaces no statement's row.

**Fix.** The row is compared with its record in the log. If they differ only in the left-out values, and the snapshot has those too, no statement is undone. Once that record is trimmed nothing tells the two apart, so the snapshot's row is still set aside.

**Test.** `UpgradedKeyedTableIT.aNewSnapshotReplacesACompletedRowButNoneThatAStatementChanged`.

**Cost.** The first snapshot's row that meets such a row, or a statement's, makes its publisher read the whole log once.

## Once the record is trimmed

A snapshot's row that equals its key's row is not set aside, whoever wrote that. So only rows that the source has changed unseen are listed. The test is `DebeziumRecordsIT.aSnapshotsRowThatEqualsAStatementsIsNoBadRecord`.

For those, no rule can be right. Take two histories below level 14, each of two commits:

1. An insert is published. Then an update to `paid` with a placeholder is, and its edit adds the completed row.
2. The insert and a whole update to `placed` are published. Then a statement sets `paid`.

Both leave the two records dead, and one row with the same values, order and origin. After a trim and a fold, nothing else is stored. A snapshot now says `placed`.
In the first history that is a change that the connector missed. In the second it repeats what a confirmed `UPDATE` replaced, which it must not undo. So the row is kept, and the record is listed.
The same holds for a record that ties with such a row. The source's next change of the row is applied.
