# `verify` never counted a topic again

Date: 2027-01-07. Area: stores. Status: fixed. Ids: B49.

Bug B49, what was left of [B36](verify-could-not-tell-lost-rows-from-markers.md). Found by an independent test of the fixes to ingest.

**How it showed.** After an upgrade, or a salvage that brought rows back, a faulty mover lost 40 rows. Once their records were trimmed, `verify` took them for transactions' markers and passed.

**Cause.** The catalog had one count of markers for each log. Once a part of it was unknown, all of it was, for good.

**Fix.** The count begins anew, and the catalog records where: at each lane's start after that salvage, or in the earlier release's backup. `verify` accounts for every position from there on.

**What no fix can do.** Below that point, a trimmed offset without a row may have been a marker or a record. Only the topic knew, so `verify` reports it as `skipped`.

**Test.** `LogSourceTest.aLogIsCountedAnewAfterAHandOffThatCouldNotCount` and `TopicChangesLongIT.verifyMissesNoRowThatIsLostAfterAHandOffThatCouldNotCount`.

**Cost.** Snapshots and backups have a number for each lane of such a log, and `row-counts` gains `counted_from`.
