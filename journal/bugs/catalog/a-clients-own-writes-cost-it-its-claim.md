# A client's own writes cost it its claim

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: K31, suspects/61.

Found while testing [that writes end in time](a-write-outlived-its-timeout.md) on starved voters.

**How it showed.** A client that kept 100,000 writes under way lost a claim of 10 s. So did one with 5,000 large writes, on a node that ran for a fortieth of the time. At an eleventh it kept the claim.

**Cause,** from reading the code. A renewal passes the client's window and the leader's queue, but shares its stream with the commits. A write that times out gives up its place
in the window although the node has yet to read it, so ever more can stand before a renewal.

**Tried.** Freeing the client's thread from its overdue writes did not keep the claim.

**Fix.** Once 64 KiB of calls are unanswered on a stream, renewals of claims and pins to that node go on a second one.

**Test.** `NodeConnectionsTest.aRenewalDoesNotStandBehindWritesThatTheNodeHasYetToRead`. The client with 5,000 large writes now keeps its claim.

**Cost.** One more connection for such a client. Its commits fare no better: of 96,000, all but 141 ended unknown.
