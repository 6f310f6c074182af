# A principal's large writes slowed the others

Date: 2027-01-09. Area: security. Status: fixed. Ids: suspects/60.

Recorded in the known issues, and shown by a script.

**How it showed.** One principal sent commits of 3 MB on 16 connections. Another's cuts on that node took over four times as long.

**Cause.** The quota counted writes, whatever their size. All principals' large writes also waited in one queue, with the metrics.

**Fix.** Principals take turns at parsing large writes. While a node serves several, each has a quota of processor time for that, and gets `overloaded` beyond it.
The body of such a write stays unread for a second, or its sender would only come back sooner. The other's cuts now take 1.6 times as long, with the senders on the node's cores.

**Test.** `ParsingQuotaTest`.

**Cost.** Beside other principals, one that creates tables in bulk is slowed. The operator is not.

**What remains.** A handshake comes before the credential, so it cannot be charged to a principal. Cuts have turns and no quota, so [a flood of them](../../decisions/sharing-an-event-loop.md#measurements) still slows others.
