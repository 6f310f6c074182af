# A mended record replaced a newer one of another lane

Date: 2027-01-09. Area: workers. Status: fixed.

Found by reading [the fix of keyed/64](a-damaged-record-stopped-every-lane-of-a-keyed-table.md), and then shown on a real Kafka.

**How it showed.** A table had no order. While a batch of one partition was damaged, another brought later records of its keys. Once the batch was mended, its records replaced the newer row, and revived a deleted one.

**Cause.** A record waits for an older one of its key in a stopped lane, but a damaged record's key is unknown.

**Fix.** While a lane is damaged, each record without an order that wins leaves its timestamp in two marks. `PassedRecords` judges the mended records by them. The marks lie in the present format of graves, so they outlast a restart and need no level.
Holding all lanes back was keyed/64. Reading the other lanes again fails once they are trimmed.

**Test.** `ChangeStreamsLongIT.aMendedRecordReplacesOnlyOlderOnesOfOtherLanes`.

**Cost.** Those marks take heap as remembered deletes do, and are bounded likewise: only the last `remember_deletes` marks are kept. Without a bound, one damaged record would fill the heap and stop the table.
Once marks have been forgotten, a record up to the damage whose key has none is set aside: `aMendedRecordIsSetAsideIfMoreHavePassedItThanAreRemembered`.
