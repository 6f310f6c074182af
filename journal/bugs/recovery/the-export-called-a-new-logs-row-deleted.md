# The export called a new log's live row deleted

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/49.

**Found by** an independent test of the fixes to recovery.

**How it showed.** The log was empty at the backup, and was replaced after the restore.

**Cause.** All positions under the name of a log counted as shared.

**Fix.** They do only if the backup had the same log, by its identity. Otherwise the row is in doubt.

**Test.** `RestoredEditsIT.anotherLogsRowIsNotCalledDeleted`.

**Cost.** None.
