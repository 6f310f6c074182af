# A collector missed holds that had never existed

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N242.

Bug N242. Found by an independent test of the operator's tools.

**How it showed.** A table on Kafka got a column before its first publish. Its collector failed, said that the holds' topic was gone, and told the operator to stop all workers.

**Cause.** It posted the note of the table's places among the holds, whose topic the first publisher or ingest creates.

**Fix.** It posts none to a log from which nothing was published, since no row can have moved from there.

**Test.** `RestoredLogsIT.aLogThatWasNeverPublishedGetsNoNote`, and the finder's script on Kafka.

**Cost.** None.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
