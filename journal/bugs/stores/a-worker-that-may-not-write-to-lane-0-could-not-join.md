# A worker that may not write to a log's first lane could not join it

Date: 2027-01-09. Area: stores. Status: fixed.

**Found** by reading the code.

**How it showed.** A producer's user owns a local log's lanes, and a publisher's may write only to the log's directory. The publisher failed at its first hold.

**Cause.** [The list of readers](../recovery/holds-that-were-put-back-forgot-a-table.md) lies in `lane-0/`, so that it goes back only with the records.

**Fix.** Such a worker enters its table in `readers/`, beside the lanes. Collectors read both lists.

**Test.** `SharedLogHoldsIT.aReaderThatCannotWriteAmongTheRecordsJoinsAndIsRemembered`.
