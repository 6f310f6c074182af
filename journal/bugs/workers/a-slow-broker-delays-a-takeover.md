# A slow broker delays a takeover

Date: 2027-01-09. Area: workers. Status: open. Ids: suspects/50.

Found while looking for the cause of [workers that resumed late](a-slow-store-was-taken-for-a-hung-one.md).

**How it shows.** Behind a proxy that delays each request to Kafka by 150 ms, a new pool showed its first event after 54 s. All its workers had made 407 requests by then.

**Cause.** Joining a log reads the holds and the roster about a dozen times. Each reading checks two topics' ids, settings and offsets again.

**Options, none built.** A rehearsal on one reading of each board could skip the rest if it finds nothing to write. It would not help after a change of schema, which writes.
Keeping readings until the next write would help always, but several of the rules that notice a lost board depend on the order in which the two are read.
Those rules guard against a loss, and this bug only delays service.

**Test.** `harness/known-issues/suspects/50-*`.
