# A drop in quarantine hides the later rows

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/68.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A restored table is dropped while it is in quarantine. The export had its later row before the drop, and succeeds with 0 rows after it. The row stays on disk, but no command finds it.

**The cause.** A drop in quarantine records no departure, so KeptData has no place to read, and 'backup export' does not say that it looked nowhere.

**Fix.** The export reads all of a former store that an earlier catalog wrote and no restore has taken over. Once the catalog has forgotten the locations, it fails, and says to create the table again. Its name plates then lead to the rows. On that way the export used to take the stores over, which would have shut out a living original. Only a discard does that now.

**Test.** `LaterDefinitionsIT.theRowsOfATableThatWasDroppedInQuarantineAreExported`.

**Cost.** None.
