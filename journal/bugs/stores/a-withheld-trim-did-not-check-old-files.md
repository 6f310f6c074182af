# A withheld trim did not check old files

Date: 2027-01-10. Area: stores. Status: fixed.

**How it showed.** [By reading](../../runs/a-reading-of-the-changes-since-8d28b862.md), and then in a test. While a large table's trim was withheld, its files passed out of the collector's survey. If one was lost, and an operator let the trim go before the hourly listing, the log's records were deleted, though they were the only copy.

**Fix.** The survey's scope stays as it is during any round that withholds something, and during the next.

**Test.** `LargeTableIT.aFileStaysInScopeWhileItsRecordsAreWithheld`, which failed before.
