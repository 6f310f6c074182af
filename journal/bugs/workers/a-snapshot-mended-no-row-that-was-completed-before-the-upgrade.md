# A snapshot mended no row that was completed before the upgrade

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/39.

Found by an independent test of the core.

**How it showed.** A new snapshot's row was set aside, and the table kept a stale one that 30b91500 had completed with a long value.

**Cause.** Below level 14 a completed row lies in the lane of statements, and a snapshot replaces no statement's row.

**Fix.** The row is compared with its record in the log. If they differ only in the left-out values, and the snapshot has those too, no statement is undone. Once that record is trimmed nothing tells the two apart, so the snapshot's row is still set aside.

**Test.** `UpgradedKeyedTableIT.aNewSnapshotReplacesACompletedRowButNoneThatAStatementChanged`.

**Cost.** The first snapshot's row that meets such a row, or a statement's, makes its publisher read the whole log once.
