# A principal used up another's request id

Date: 2027-01-09. Area: security. Status: fixed. Ids: suspects/55, suspects/18, K27.

Recorded in the known issues, and shown by a script.

**How it showed.** One principal sent a request under the id `CLOCK-nightly`. Another's request under that id got `id_reused`.

**Cause.** Any principal's use of an id counted against every other, so that a retry under another credential could not apply twice.

**Fix.** From level 15 on, it counts only against the same request, and only if its sender had the right to it. That goes for the hashes of evicted outcomes too.
Requests are compared by 64 bits of their SHA-256, since anybody can forge the CRC that tells a principal's own retries.
Ids of each principal's own would have been simpler, but would break promise 6.1.

**Test.** `AccessTest.noPrincipalCanUseUpTheIdOfAnother`, and the two tests after it.

**Cost.** With security, each voter hashes each request, and an outcome takes up to 10 more bytes. Not measured.

**What that left** (`suspects/55`). An evicted outcome kept 32 bits. Whoever knew an id in advance, searched 2^32 hashes and flooded the outcomes could have it answered `forgotten`.
From level 17 on it keeps all 64. The test is `BudgetTest.aRequestIsNotTakenForOneThatWasPushedOut...`. With security, the same memory then holds half as many evicted ids.

**Limit.** A flood alone can have an id of over 30 s answered `forgotten`, since the hashes too must fit in memory.
