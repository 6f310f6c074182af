# One record stopped all lanes of its block

Date: 2027-01-06. Area: stores. Status: fixed. Ids: E8.

Bug E8. Found by an independent test of the stores.

**How it showed.** A record that began with a zero byte, a key too long for PostgreSQL, or a damaged frame failed the whole hand-off, and no position was named.
A lane that had stopped at an unknown Avro schema stayed stopped after the schema had arrived.

**Cause.** A mover took only a misfit for the trouble of one record. It tried that record again only under a new schema of the table.

**Fix.** A failure that concerns one position is a `RecordFailure`: a misfit, a schema that cannot be fetched, a Kafka batch that fails its CRC, a damaged frame, or a damaged row of a row store, whose page ends before it.
The copy ends that lane there, and the others go on. Only a true misfit is a `MisfitException`, so a salvage or an ingest passes over no more than before. `mover --once` fails after it has moved the rest.
If PostgreSQL finds a row or its key too large, the staging is repeated a row at a time to name it, and the mover's next copy ends before it.
`StoppedLanes` tries each such record again after 5 s.

**Test.** `MoverIT.aDamagedRecordStopsItsLaneAloneAndOnlyUntilItIsMended`, `aDamagedRowStopsItsLaneAlone`, `AvroRecordsTest.aStrayRecordThatBeginsAsAvroDoesIsNamed`,
`KafkaLongIT.theRecordsBeforeABatchThatFailsItsCrcAreGivenOut`, `PostgresLongIT.namesTheRowWhoseKeyIsTooLong`, `PoolOnRealStoresLongIT.aKeyThatPostgresCannotIndexStopsItsLaneAlone`.

**Cost.** A stopped lane costs a claim and a read every 5 s. A key that is too long also costs its block's copy each time. Not measured.
