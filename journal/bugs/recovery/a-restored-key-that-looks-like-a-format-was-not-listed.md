# A restored key that looks like a format was not listed

Date: 2027-01-10. Area: recovery. Status: fixed. Ids: recovery/84.

Found by [a check of inherited tables and positions](../../runs/inherited-tables-and-the-changed-tests.md).

**How it showed.** After a restore of an earlier release's backup, `cluster upgrade` listed no key that looks like a format. The same catalog's own upgrade was refused for them.

**Cause.** A restore starts at level 18, where `InheritedTables.ofFormats` took them for known.

**Fix.** At level 18 it lists an inherited table's keys from before the last restore. The catalog keeps no answer, so each later `cluster upgrade` asks again.
As for checksums, the operator must run that command after the restore.

**Test.** `InheritedTablesIT.aRestoredKeyThatLooksLikeAFormat`.
