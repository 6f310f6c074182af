# A publish without an identity let other rows show

Date: 2027-01-06. Area: workers. Status: fixed. Ids: B26.

Bug B26. Found by an independent review of the logs.

**How it showed.** A job published as the Python client's example did. When the log was created again, or put back to a copy, queries showed 91, 92 and 93 in place of 1, 2 and 3.

**Cause.** Such a publish recorded no revision, and erased the one that the lane had. Readers took a missing revision for nothing to check.

**Fix.** The catalog refuses a publish without an identity in a lane that has a revision. Queries, movers and renderers refuse records that have none, or in a local log one of an earlier
end, and name `fedcat publisher --once`, which records it. `backup check` and `salvage` still read them, since no publisher can run in quarantine. A local log's
revision now keeps its end even if the last record is damaged. The example no longer publishes.

**Test.** `LogSourceTest.aPublishWithoutAnIdentityErasesNoRevision` and `LocalLogChangesIT.recordsThatWerePublishedWithoutARevisionAreReadOnlyOnceAPublisherHasRecordedOne`.

**Cost.** A job that published by itself must leave that to a publisher. The catalog still takes such publishes in a lane that never had a revision, for loads that
open no store. A Kafka lane's revision is trusted as it is sent, since those of earlier releases hold no end.
