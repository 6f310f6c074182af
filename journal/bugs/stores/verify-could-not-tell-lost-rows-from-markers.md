# `verify` could not tell lost rows from markers

Date: 2027-01-06. Area: stores. Status: fixed. Ids: B36.

Bug B36. Found by an independent test of the fixes to ingest.

**How it showed.** Once a topic was trimmed, `verify --no-deletions` failed a sound table, because each batch of an ingest leaves a transaction's marker. Without the option it passed a
table that had lost rows.

**Cause.** Only the topic knew which offsets had no record, and a trim took that knowledge away.

**Fix.** A hand-off says how many of its positions had no record, and the catalog adds that up for each log, with the positions below the lanes' first ones. Trimmed offsets without a row
beyond that count are a gap, unless deletions explain them. The count is not inferred from the rows that arrive, because a mover that loses rows would then explain its own loss.

**Test.** `TopicChangesLongIT.verifyTellsMarkersFromLostRowsOnceTheTopicIsTrimmedToo`.

**Cost.** `hand_off` and `row-counts` gain `skipped`, the call stream a form, and snapshots a number for each log. A mover of one's own that does not give the count gets a gap once markers
are trimmed. Rows that were discarded with a log are now a gap for good in Kafka too, if the log is attached again under its name. Logs whose records an earlier release has moved, or a salvage has brought back, are [counted only from then on](verify-never-counted-a-topic-again.md).
