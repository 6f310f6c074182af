# A damaged record stops every lane of a keyed table

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/64.

Found by an independent test of the fixes to keyed tables and trimming.

**How it showed.** One flipped bit in an unpublished record of a keyed table's local log stops the sound lanes too. b23ec63d publishes them.

**Cause.** `StoppedLanes.follow` reads the backlog of the stopped lane, and meets the same `DamagedRecordException`. `Resolver.publishLanes` throws it, since that lane is no longer among the grown ones.

**Fix.** The backlog is read up to any `RecordFailure`, and again from the next sound record, so the keys behind the damage still hold back their later records.
That record is found by doubling and halving, since a frame or a Kafka batch fails as a whole.

**Test.** `KeyedTableIT.aDamagedRecordStopsOnlyItsLane`, `ChangeStreamsLongIT.aDamagedBatchHoldsBackOnlyTheKeysThatWaitBehindIt`.

**Cost.** A damaged record's key is unknown, and the search may pass over sound records between two damaged batches. Those hold back nothing, as in b23ec63d.
If the damage is mended and no order decides, one of them could replace a later record of its key from another lane, [until that was mended](a-mended-record-replaced-a-newer-one.md).
