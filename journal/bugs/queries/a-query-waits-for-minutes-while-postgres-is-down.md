# A query waits for minutes while PostgreSQL is down

Date: 2027-01-09. Area: queries. Status: fixed.

**Found by** [an independent check of the promises](../../runs/the-promise-check-at-195dfff9.md), twice.

**How it shows.** With its row store's PostgreSQL down, `fedcat sql` had not ended after 400 s, and again after 270 s. The guide says a minute or two.

**Cause.** Its readers queue on `KnownCorrections.between`. They wait once for each cached file, since `SignedFiles.tryTo` swallows a failure. Eight files took 569 s, and no cache 66 s.

**Fix.** No lock is held during the call, a query remembers the first failure, and the read that follows fails with it: see [the decision](../../decisions/out-of-reach-is-not-lost.md).

**Test.** `StandbyLongIT.aStandbyThatLagsIsOutOfReachAndHasLostNothing`, `OutageTest`.
