# Pools with their own keys took nothing over

Date: 2027-01-06. Area: workers. Status: fixed. Ids: N41.

Bug N41, caused by [the fix of C15](../security/any-writer-could-report-a-table-healthy.md). Found by an independent test of security.

**How it showed.** Two pools each had a key with `write` on `*`, and the second got none of four tables. With a shared key, a writer blocked the takeover by a pool claim on a table's second source.

**Cause.** Taking over another principal's pool claim needed `admin`, though pools do so to balance and to rescue stuck tables. The check also looked at claims that the request would not end.

**Fix.** `write` on `*` is enough too, and only the claim whose holder reports the table's health is guarded.

**Test.** `AccessTest.poolsWithKeysOfTheirOwnTakeATableOverButItsWriterDoesNot` and `aWritersPoolClaimOnAnotherSourceBlocksNoTakeover`.

**Cost.** Whoever has `write` on `*` can take a pool's place and report health. Pools with narrower grants still need a shared principal, or `admin`, to take tables from each other, since their grants do not tell them from a tenant's writers.
