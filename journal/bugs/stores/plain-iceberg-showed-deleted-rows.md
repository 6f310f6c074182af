# Plain Iceberg showed deleted rows

Date: 2027-01-10. Area: stores. Status: fixed. Ids: adoption/02.

**Found by** a trial of leaving with one's table, at 9929a886.

**How it showed.** After a `DELETE` of 10 rows of 1,000 and an `UPDATE` of 5, PyIceberg read 1,005 from the newest metadata file.

**Cause.** Dead origins are in files of fedcat's own, which no snapshot names.

**Fix.** The folder [closes such a snapshot](../../decisions/closing-a-snapshot-to-plain-readers.md) to plain readers, and opens it again once its files have no dead row. At first it did so only after a compaction, so one that failed in every round kept the snapshot open.

**Test.** `PurgeIT.plainIcebergIsRefusedWhileAFileHasDeadRows`.
