# After a restore, the collector trimmed the only copy of a later column

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: A30.

Bug A30. Found by an independent test of the fixes to ingest.

**How it showed.** A column was added after the backup, and 100 records had values in it. The restored table moved them without that
column, and its collector trimmed the topic. Nobody had discarded anything, and the newer backup no longer passed its check.

**Cause.** A takeover gave a log only an ordinary hold, which the restored collector moves.

**Fix.** If the log has grown beyond the backup's bounds, the takeover also posts a keep mark: a hold that only `backup discard --yes`
ends. A second note records the takeover, so that a discarded mark does not come back. Every collector of the log says whose mark is in its way.

**Test.** `LogStoreContract.recordsThatCameAfterTheBackupAreKeptUntilTheyAreDiscarded`, for local logs and Kafka.

**Cost.** A log can only lose a prefix, so such a log is not trimmed at all until the discard. Kafka's own retention heeds no mark.
A restored table's workers read the log's notes once more; not measured.
