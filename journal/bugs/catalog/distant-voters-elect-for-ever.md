# Distant voters elect for ever

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: N183.

Bug N183, which is [fixed](../../decisions/election-timeouts.md), and a sibling of D11. Found by an independent check of the promises. It breaks 9.2.

**How it shows.** Three idle voters with round trips of 150 ms went through 23 terms in 20 s, and none of 17 commits was answered as saved. At 120 ms, or with `election_timeout_ms` at 1000, all were.

**Cause.** The Raft library's leader steps down unless a majority has answered a request that was sent within nine tenths of the timeout.
It has one heartbeat in flight to each follower, so that takes about two round trips.

**What was tried.** A lease of twice the length cured round trips of 150, 200 and 260 ms, and passed one run under faults. It was left out, since it only moves the limit, and changes every failover.
Removing the limit needs timeouts that follow the measured round trips.
[The setting](../../../docs/operating.md) now has a figure.

**Test.** `NeedlessElectionsLongIT`.
