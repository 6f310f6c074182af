# The export withholds updated rows without a key

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/91.

**Found by** an independent test of the operator's tools.

**How it showed.** In a table without a key, a row that a lost UPDATE left equal is in `deleted`, but its new version is in `other` and not in `missing`, so the manual's delete and ingest lose it.

**Cause.** `Exporter` and `KeyVerdicts` compare an edit's rows by all values with every shown row, also with those that the same export calls deleted, or that the backup had.

**Fix.** Only a row that came after the backup can be a lost one that was added again, and it stands in for one at most. So the takeover also notes where the logs ended. A null differs from an empty text.

**Test.** `RestoredEditsIT.withoutAKeyOnlyARowThatCameAfterTheBackupStandsInForAnEqualLostOne` and `withoutAKeyANullIsNoRepeatOfAnEmptyText`.

**Cost.** None.
