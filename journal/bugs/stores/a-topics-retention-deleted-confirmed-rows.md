# A topic's own retention deleted confirmed rows

Date: 2027-01-06. Area: stores. Status: fixed. Ids: A26.

Bug A26. Found by an independent test of the operators' procedures.

**How it showed.** A topic kept records for 20 s, and the move policy left them for an hour. `ingest` confirmed 1,000 rows, and the table was `healthy` until Kafka had deleted them.

**Cause.** A limited retention gave only a warning, once, when the log was attached.

**Fix.** `table create`, `table attach` and each batch of `ingest` refuse a limited `retention.ms` or `retention.bytes`, unless the location has `retention=accept`. Publishers and
movers never refuse, since they rescue what is there. A record is due at half of `retention.ms`, and at once under a `retention.bytes` that was not accepted.
An independent test of the stores found that a pool's mover still rested for the policy's whole interval after a hand-off. It now rests for no longer than a record may stay,
and so reads the topic's settings every 2 s while it rests (`TopicChangesLongIT.aPoolsMoverDoesNotRestUntilTheTopicHasDeletedItsRecords`).
The mover reports a limit that was not accepted, so the table's health shows it.

**Test.** `KafkaLongIT.attachingRefusesALimitedRetentionAndCompaction` and `aRecordIsDueAtHalfOfTheTopicsRetention`, and
`TopicChangesLongIT.nothingIsIngestedIntoATopicThatDeletesRecordsUnlessThatIsAccepted`.

**Cost.** A topic with Kafka's default retention of a week now needs -1 or the option. While the retention overrules the move policy, hand-offs are smaller and more frequent.
An accepted retention still loses records if the movers are down for half of it.
