# A slow broker delays a takeover

Date: 2027-01-09. Area: workers. Status: fixed. Ids: suspects/50.

Found while looking for the cause of [workers that resumed late](a-slow-store-was-taken-for-a-hung-one.md).

**How it shows.** Behind a proxy that delays each request to Kafka by 150 ms, a new pool showed its first event after 54 s. All its workers had made 407 requests by then.

**Cause.** Joining a log reads the holds and the roster about a dozen times. Each reading checks two topics' ids, settings and offsets again.

**Not built.** A rehearsal on one reading of each board could skip the rest if it finds nothing to write. It would not help after a change of schema, which writes.
Keeping readings until the next write would help always, but several of the rules that notice a lost board depend on the order in which the two are read.
Those rules guard against a loss, and this bug only delays service.

**Fix.** Every reading still asks the broker, in the same order, but mostly with one request. `BoardReadings` keeps the last one for up to 10 s. It is used again if a fetch by the topic's id, under the same leader epoch,
finds the board whole from offset 0, with the same last batch at the same end. Any other answer, or a failure, leads to a full reading, which alone reports a loss.

With 60 ms for each request, new events showed 13 s after a pool's death. It had taken over after 6 s, and all its workers had made about 150 requests. The claim lasted 10 s.

**Test.** `KafkaLongIT.anUnchangedBoardCostsOneRequestAndEveryChangeShowsAtOnce`.

**Cost.** A full reading takes one more request, and two if the board has just changed. A reader notices a changed `cleanup.policy` up to 10 s later, unless notes were deleted. A write still checks it.
