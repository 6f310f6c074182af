# A purge deleted the copy of an attached file

Date: 2027-01-09. Area: queries. Status: fixed. Ids: catalog/05.

Found by an independent test of [an earlier fix](a-purge-deleted-copies-that-a-snapshot-needed.md).

**How it showed.** An attached file was named `t1-calls.parquet`. PyIceberg loaded the table before a purge, and its scan then failed on a missing copy.

**Cause.** `Copies` took any name with a token for one of the table's own files. A purge found no such file among those, and so deleted its copy.

**Fix.** The front goes by the source that lists the file. It does not reuse a copy that an earlier release named wrongly.

**Test.** `ServedManifestsTest.aPurgeKeepsTheCopyOfAnAttachedFileThatIsNamedLikeOurs`.

**Cost.** Such files are copied once more after the upgrade.
