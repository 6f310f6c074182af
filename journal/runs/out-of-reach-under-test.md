# Out of reach, under test

Date: 2027-01-10. Area: testing. Status: past.

An independent check of [out of reach is not lost](../decisions/out-of-reach-is-not-lost.md), by reading the places that catch a store's failure, and by failing requests to a bucket in memory.

**Found and fixed:** [five checks](../bugs/stores/five-checks-took-silence-for-an-answer.md). Two showed through the command, and three in the class at fault.

**What held.**

- `load`, `salvage --accept-loss`, `backup export`, `backup discard` and a front's first load, with each request answered by 500, refused from then on, or cut.
- `purge`, with every seventeenth request. Failing each had not ended after three minutes on crowded cores.
- A followed REST catalog that is down, or answers 429, 502, 503 or 504.
- `KafkaLongIT`, `IcebergRestIT` and `BackupLongIT`.
- `OutageTest` fails if no outage is remembered, `ReachedFileTest` if no read is resumed, and `DeadCopiesIT` if the collector only compares lengths.

**Left as it is.** All but the first are known only from the code.

- A copy of a file of bad records that is damaged at its full length is not written again. It now has a script.
- A log that fails in the moment in which `backup check` takes the file store over is left out of the restore's note for good. An export then names fewer rows.
- A mover passes over a failure to list an attached table's metadata, and over one above a location that is not on S3.
- The front answers 500, not 503, for a store that is out of reach. A REST catalog's own 500 counts as its answer, which no caller takes for a loss.

**Not tried:** a bucket that hangs, `backup check` on a failing bucket, and faults of Kafka or PostgreSQL beyond their existing tests.
