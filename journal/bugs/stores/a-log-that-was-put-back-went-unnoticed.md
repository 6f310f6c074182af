# A log that was put back from a copy went unnoticed

Date: 2027-01-06. Area: stores. Status: fixed. Ids: A12.

Bug A12. Found by an independent test of the stores.

**How it showed.** Kafka was restored from a cold copy, and acknowledged 150 new records. The table skipped those whose offsets it had moved already, and the
collector trimmed them. A local log that was refilled to the same length went the same way.

**Cause.** A Kafka lane was recognised by its leader epoch alone, and a restored broker reaches the same epoch again. The local log compared its mark only in
lanes that had grown.

**Fix.** A Kafka lane's revision is now a `BatchMark`: the epoch, 20 bits of the CRC of the last published batch, and the low bits of the end. Publishers, movers,
queries and collectors compare it. A batch that is trimmed, or that compaction has rewritten, contradicts nothing, since Kafka's cleaner changes the CRC of a marker.
The local log tests the mark of a lane that has not grown too.

An independent test of the stores found that a lane which was attached at its end had no mark until it grew. Its first publisher now records one with an empty range,
unless the record before that end is trimmed.
A restore of Kafka between a collector's check and its trim would still lose records. Kafka has no conditional deletion.

**Test.** `KafkaLongIT.aBrokerThatIsPutBackFromACopyIsNoticedOnceTheLogHasGrownAgain`, and `aMarkStillPassesOnceItsBatchIsTrimmed` against false alarms.

**Cost.** A check takes two more fetches from each broker, and a reader one more for every 4 MiB. That was not measured. Revisions of Kafka lanes now use 63 bits, so
JSON readers need 64-bit integers. Earlier revisions read as having no checksum, until [a publisher starts](a-quiet-lane-kept-an-earlier-releases-mark.md).
