# Holds that were put back forgot another catalog's table

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/25, recovery/33.

Found by an independent test of recovery.

**How it showed.** A log's holds and roster were put back from before a second catalog's table joined. The first table's collector trimmed its records.

**Cause.** The permit came back with the holds.

**Fix.** A local log also lists its readers inside `lane-0`, so they go back only with the records. A topic's permit names the id of the holds' topic, and does not count in one that was made anew.

A log that goes back whole remains open, as do the holds' own files on a broker. All that the collector can read is then as it once was, when trimming was right. We considered the time of change of `identity` as the sign of a copy.
A new owner alters it too, and a container's volume may get one at each start, so it would stop the trimming of sound logs. It also misses a volume's snapshot.

**Test.** `SharedLogHoldsIT.holdsThatArePutBackForgetNoTableOfAnotherCatalog`, `KafkaLongIT.holdsThatArePutBackIntoANewTopicBringNoPermit`.

**Cost.** A few more small reads in a collector's round.
