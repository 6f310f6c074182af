# A rebooted voter gave up on a starved one

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: K32.

Found by [torture on starved cores](../../decisions/judging-histories.md#starved-nodes), where two voters waited 50 s for an answer from the third.

**Cause.** A voter without a witness needs every other's answer in several rounds in a row. It waited a second for each, and one late answer made it begin again.

**Fix.** After a round that all have answered, it waits five seconds. An earlier attempt, 6f8e0da, waited longer after a round that some had missed. So a frozen voter slowed every round, and `vouch` could overlook a disk that had just come back.
Here a long round follows only one that lacks nobody.

**Test.** `StarvedVoterTest`. `StarvedNodesLongIT.starvedVotersRecoverFromARebootInAnOverload` reboots three voters with TLS, which run for a fifth of the time, under 100,000 writes and a hundred ever new clients.
They recovered from that before this fix too, in about a minute. So in that run, handshakes did not keep recovery or heartbeats from their own thread.

**What is not shown.** That this was the cause of the first run's silence, or of the upgrades that did not finish on a starved host. All voters must still answer one round within a second.

**Cost.** If a voter freezes just then, `waiting_for` names it four seconds later.
