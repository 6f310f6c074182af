# An older record in another partition won

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/02, keyed/56.

Found by an independent test of keyed tables.

**How it showed.** After a topic gained partitions, old records replaced newer ones and revived a deleted key. A producer's unpublished records also replaced the later rows of an ingest.

**Cause.** A key's records then lie in two lanes. A round applied lane after lane, and a backlog was fetched by size.

**Fix.** Where no order decides between two lanes' records, `Arrivals` lets the later timestamp win. Of a backlog, `BacklogCut` gives each round a part in which all lanes end at one time. New partitions get their lanes before the others are published.

**Test.** `ChangeStreamsLongIT.aKeysOlderRecordInAnotherPartitionLoses`, with and without a backlog, and `aKeysOlderRecordInAnAddedPartitionLoses`.

**Cost.** With several lanes, a round keeps a second map of its keys, and a backlog is fetched up to twice. It relies on the records' timestamps, and a stopped lane is not waited for.
