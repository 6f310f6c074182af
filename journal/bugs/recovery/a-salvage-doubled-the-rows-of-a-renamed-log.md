# A salvage doubled the rows of a renamed log

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N36.

Bug N36. Found by an independent test of the fix of A24, which caused it.

**How it showed.** After a backup, a log was detached and attached under another name. The salvage of that backup left a table with 40 rows of 30.

**Cause.** Every row from a source that the table did not have was brought back, although the table's own log still had some of those records.

**Fix.** Such a row is left out, with a remark, if one of the table's logs is going to show a record with its lane, position and key (all of its values, without a key).
An origin has only the source's name, so nothing else can tell. Leaving out all such rows would lose those of a source that was detached before the backup.
The files that have the rows are kept until a discard.

**Test.** `OldBackupIT.recordsThatMovedUnderAnotherNameOfTheLogShowOnce`.

**Cost.** The salvage reads the logs at the positions of such rows; not measured.
