# A slow store was taken for a hung one

Date: 2027-01-09. Area: workers. Status: fixed. Ids: P51.

Found by independent checks of the rows under faults. In four of five runs on crowded cores, some workers had not resumed 130 s after a storm.

**How it showed.** The same checker on 59b5f621 resumed in 16, 17 and 18 s with cores to spare. On three cores that others used too, it took 107, 11, 82 and 17 s.
Publishers gave up their claims for lack of progress, and tables changed pools with no fault under way.

**Wrong guesses.** We first blamed the collectors' 5% share of the processor, and then starved threads that compute for under 2% of the time.
Thread dumps every 3 s showed neither. Of 208 samples of collectors, 108 waited for Kafka's admin client. Of 162 of publishers, 84 were joining their log.
No single request hung: each dump showed another.

**Cause.** To join a Kafka log or to trim it takes hundreds of small requests, one after another. Such work computes almost nothing, and reports no step.
So after 15 s the publisher gave up its claim, and after 20 s the pool offered the table to another, which began again with the same result.
A broker behind a proxy that delays each request by 150 ms shows it without any load: the first event took 89 s, the health stayed `failing`, and two pools kept swapping the table.

**Fix.** `StoreAnswers` counts the requests of a thread that Kafka's admin client or producer, PostgreSQL or S3 has answered well, also on the threads of its lanes.
The watch on a claim and the pool's scheduler both take an answer for progress. A failed request is none, so a store that is down still costs the claim.
Behind the same proxy the first event took 54 s, no claim was given up, and the table stayed with its pool and became healthy.
[Those 54 s](a-slow-broker-delays-a-takeover.md) are a bug of their own.

**Tests.** `HungWorkerIT.aMoverKeepsItsClaimWhileASlowStoreAnswersOneOfItsLanes`, `SchedulerTest.aRoundIsNotStuckWhileASlowStoreAnswersIt`,
and `anAnswerCountsAsProgressOfTheThreadThatAsked` on each of the three servers.
