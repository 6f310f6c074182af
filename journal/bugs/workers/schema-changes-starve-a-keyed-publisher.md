# Schema changes starve a keyed publisher

Date: 2027-01-09. Area: workers. Status: open. Ids: suspects/62, keyed/49.

Found by an independent check of the promises, whose keyed table published nothing for over six minutes, five of them without any fault.

**How it shows.** Kafka takes 30 ms for each request, or the cores are busy, and the table's schema changes every few seconds. Once a change has met a round,
the keyed table publishes nothing until the changes pause. Ingests end with exit code 5. The health says `stale` and gives no reason, and the pool logs next to nothing.
A plain table beside it goes on.

**Cause.** `Resolver.commit` drops a round whose schema has changed since its cut. `Publisher.publish` then ends its turn. The next turn reads its cut in
`Publishing.round`, and only then [joins the log](a-slow-broker-delays-a-takeover.md), with hundreds of requests. If that takes longer than the time between two changes,
its first round is dropped too, and so on.

**Fix.** Such a round is repeated at once, in the same turn. So is one of a plain table that notes its deletes.

**Test.** `KeyHistoriesIT.aRoundThatAChangeOfSchemaOvertakesIsRepeatedInTheSameTurn`.

**Cost.** None. A round is still decoded under one schema, so it needs a pause between two changes that is as long as itself.

**Open** as `keyed/49`: without such a pause the table publishes nothing. It goes on once the changes end. No fix has been tried.
