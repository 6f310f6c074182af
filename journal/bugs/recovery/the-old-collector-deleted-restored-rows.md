# The old catalog's collector deleted the restored catalog's rows

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: A15.

Bug A15. Found by an independent test of restores.

**How it showed.** A cluster that had been given up came back, and its collector deleted rows and log records that the restored
table showed. And a trial copy's table was dropped in quarantine, after which the copy's collector erased the living original.

**Cause.** Only file stores had a fence against collectors. `backup accept` took no hold on a log. A drop in quarantine recorded
its sources as departed.

**Fix.** Each lane remembers the newest restore, and its collection tests that inside its transaction. Vacating goes lane by lane:
PostgreSQL tests under the lane's lock, and SQLite tests, seals the generation, tests again and deletes only up to that
generation. A file store tests its fence before each deletion. The hold on a log is part of the takeover. A drop in quarantine
records no departure.
An S3 listing fails unless its reply says whether it is complete, since an empty reply hid the fence.

**Test.** `S3LongIT.aReplyWithNoBodyIsNotAnEmptyListing`, `RowStoreContract.theCollectorOfTheCatalogThatWasBackedUpDeletesNothingAfterATakeover`,
`BackupTest.aDropInQuarantineFreesTheNameAndGivesNoCollectorTheStores` and
`BackupLongIT.aRestoreKeepsLaterFilesAndHoldsTheLogAgainstTheOldCollector`.

**Cost.** One more listing for each file that is deleted; not measured. Files have no conditional delete, so an old collector that
freezes between its test and a deletion can still delete that one file, which scans then report. A lane whose bookkeeping is
damaged is no longer vacated.
