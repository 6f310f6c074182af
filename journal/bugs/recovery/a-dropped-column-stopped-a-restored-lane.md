# A dropped column stopped a restored lane

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N6.

Bug N6. Found by an independent test of the operator's tools.

**How it showed.** A column was dropped after the backup and collected, while a row-store lane showed no rows. The backup passed its
check, but every write to that lane failed with "the field 'c2' has been collected".

**Cause.** A lane remembers a dropped field so that it never reads as null. Its first write after a restore forgot only the fields
that the restored table lacked.

**Fix.** That write also forgets a dropped field in which no surviving row had a value. If one had, the lane goes on failing, and the
error says to restore the store too or to drop the column.

**Test.** `RowStoreContract.aColumnThatTheOldCatalogDroppedTakesValuesAgainIfNoShownRowHadOne` and
`valuesThatTheOldCatalogDroppedNeverReadAsNull`.

**Cost.** One more scan at a lane's first write after a restore, if it has dropped fields; not measured.
