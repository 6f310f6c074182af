# Hot lanes got too little of a round

Date: 2027-01-09. Area: workers. Status: fixed. Ids: K36.

Found in [a run with three hot partitions](../../runs/bursts-hot-partitions-and-three-pools.md) at 400,000 events a second.

**How it showed.** Those lanes stayed 14 s behind, while the others were fresh.

**Cause.** A Kafka lane got at most a quarter of one fetch, and neighbours shared that fetch. So three hot lanes of 256 could use under a tenth of a round's memory, however little the others needed.

**Fix.** That of 94a0663f. A lane may fill up to three quarters of a fetch, by its share of what waits. Lanes are divided among the fetches by how much they show, besides their number.

**Test.** `KafkaLongIT.aHotLaneGetsMostOfATail` and `IntakeIT.hotNeighboursAreFetchedApart`. They show the room that a hot lane gets. The run at full rate was not repeated, so its lag is not measured.

**Cost.** A fetch of quiet lanes may have twice as many.
