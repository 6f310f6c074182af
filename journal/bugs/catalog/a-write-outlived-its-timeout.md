# A write outlived its timeout

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: K30, K31.

Found by reading the Java client, after runs with a million writers or tables in which writes waited for minutes.

**How it showed.** One client kept 100,000 writes under way to three voters that ran for a fifth of the time. With a timeout of 3 s, a request took up to 11.5 s.

| Cause | Fix |
|---|---|
| The timeout began anew after the client had read the clock | It counts from the caller's call |
| A write that waited for its turn could end only when another did. Retries of older ids took each free place, with timeouts of their own | A timer ends it, without a place |
| Each overdue write became a call that failed with several stack traces. A long line kept the client's thread for up to 7 s | It is answered as unknown at once |

Afterwards the longest write took 6.0 s, and the longest cut 3.8. A write that is sent late may take 2 s more, and the client's own thread was still up to 1.7 s late. All runs were on four cores of a busy machine.

**Test.** `BusyCatalogTest.theWaitForTheClockCountsTowardsAWritesTimeout` and `aWaitingWriteEndsAtItsTimeoutThoughLaterRetriesFillTheWindow`. No test fails for the third cause alone.
`StarvedNodesLongIT.eachRequestToStarvedVotersEndsInTime` is the run above, with TLS and a hundred ever new clients. Each request must end in time, but for the client's own lateness, with an answer, a refusal or *unknown*.

**What is not shown.** The runs with a million writers or tables were not repeated, so we do not know what part of their waits this explains. The test sets no rate: such voters decide about 200 writes a second, and most end unknown.

**Cost.** A write whose reading of the clock took most of its timeout has only two more seconds.
