# An ingest doubled rows in Kafka

Date: 2027-01-06. Area: stores. Status: fixed. Ids: A9.

Bug A9. Found by independent tests of the stores, of the rows and of the clocks.

**How it showed.** A repeat doubled the rows that lay behind another producer's open transaction, or whose request was still on its way. A single run
doubled rows when its clock was two days slow, a reply was lost and the broker restarted.

**Cause.** Nothing stopped the earlier run's requests, and the repeat looked only below the stable offsets. A broker that restarts forgets an idempotent
producer whose records look old, unless it has a transaction open.

**Fix.** A batch is one transaction, and the writer's name is its transactional id. A fence starts a producer with that id, and the repeat then waits
until the high watermarks are published. The writer has one request in flight at a time: with several, a restart of the broker failed the
transaction. In the local log, a fence deletes the writer's file and appends an empty frame to each lane.

**Test.** `KilledIngestLongIT.intoKafka`, `LogStoreContract.aWriterThatAnotherProcessHasFencedAppendsNothing` and
`RepeatedIngestIT.aRunThatWakesAfterItsSuccessorHasFinishedAppendsNothing`.

**Cost.** An ingest into Kafka needs transactions, and it and the collector need rights on the ids `fedcat-ingest-*`. A killed or frozen ingest holds back
every producer's rows in its partitions for about 20 s, unless it is repeated sooner. A batch must be sent within that time. Each batch leaves an offset
without a row in each lane. Once the topic has trimmed it, `verify` lists it as `skipped`, and `--no-deletions` fails. Speed was not measured.
