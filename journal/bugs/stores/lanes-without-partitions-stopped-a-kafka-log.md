# Lanes without partitions stopped a Kafka log

Date: 2027-01-06. Area: stores. Status: fixed. Ids: E30.

Bug E30. Found by an independent test of plain use by an operator.

**How it showed.** A topic went from two partitions to four, and the publisher added two lanes. `table add-lanes 2` then made six. Publishers, collectors and ingests failed from then on.

**Cause.** The command did not look at the topic, and every check failed the whole log if a lane had no partition.

**Fix.** The command refuses more lanes than the topic has partitions, and warns if it cannot ask. A table that has such lanes all the same, through the API or from before, works: they stay empty until their partitions exist, and ingests pass them over.
So no command needs to remove a lane. A lane that had records and has no partition is still an error.

**Test.** `KafkaLongIT.lanesThatHaveNoPartitionStayEmptyAndStopNoOther`, `TopicChangesLongIT.noLaneIsAddedWithoutAPartitionAndOneThatIsThereStopsNothing`. `findsPartitionsThatWereAdded` expected any lane without a partition to fail, and now expects that of one which had a record.

**Cost.** An ingest describes the topic once more for each batch. Not measured.
