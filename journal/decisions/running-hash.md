# A running hash of what was applied

Date: 2027-01-05. Area: catalog. Status: decided.

> **Question.** How does a node notice that its catalog differs from the others', and which node stops?
> **Choice.** Every node chains entries and outcomes into a 64-bit hash. A read is served only if the node's hash equals the leader's. A node halts when a majority of the voters differ from it.
> **Deciding fact.** If the log carries the leader's state, a wrong leader halts the healthy followers, and again at each restart. An existing check on ticks did exactly that in our test.
> **Status.** Built. A leader [reveals only what a majority has matched](../bugs/catalog/a-leader-that-went-wrong-served-until-the-next-comparison.md).

## The problem

When an independent review [forked a cluster](former-hosts.md), its nodes served different tables under one version, and none noticed.
Raft compares logs by term and index only. That is enough while its assumptions hold, and says nothing once they have been broken.

## Options

| Option | Verdict |
|---|---|
| Entries carry the leader's hash, and a follower halts on a mismatch | Not built. No node could apply on top of another history, but one wrong leader would stop all the others, with an entry that stays in their logs |
| The same, but the follower asks the others who is right | Not built. On replay after a restart, nobody remembers hashes that old |
| Compare in the background only | Not built. A restarted node would serve until the first comparison |
| Hash the whole catalog | Not built. It costs as much as a snapshot |
| Check each read against the leader, and the leader against a majority | Built |

## The design

- **The hash** takes in each entry's index, length and CRC32C, and for each command the resulting version and whether it was saved. So a command that is
  decided differently on two nodes shows, even with equal logs. Snapshots and a replica's copy carry the hash.
- **Each read round** already names the leader's revealed entry, and now names its hash too. The barrier passes the round only if this node's
  catalog at that entry has the same hash. Read replicas check their voter's hash in the same way. This adds no message and no wait.
- **The auditor** on every node asks each voter for its hash ten times a second, and compares at the last entry that both have applied. A node
  keeps its last 4,096 hashes for that. If a majority of the voters differ, the node exits with status 70. Nodes never stop each other.
- **A leader must be corroborated.** It confirms no read and takes no write until a majority has matched it at or beyond all that it loaded from disk. A node that has
  been running as a follower is corroborated already, so a failover waits for nothing. After a restart of all nodes, service waits until a majority has replayed its log.
- **One against one,** with the third voter down, nobody can tell who is right. Nobody halts and nobody serves, until the third voter decides.

## What failed

The first test of a wrong leader halted the healthy follower. Each tick carries the leader's version, and a node that lacks that version halts. We had
rejected the first option for this very flaw, and overlooked that ticks had it already. A leader that is not corroborated now puts no version in its ticks.

## Limits

- A node compares only while it is within 4,096 entries of a voter. Further behind, it serves nothing, and is compared when it has caught up.
- A difference inside the catalog that no entry caused, such as a flipped bit in memory, shows only when it changes an outcome.
- If most voters share the wrong history, the right one stops. Its disk is kept.
- Two releases that decide a request differently cannot run side by side. The minority stops, where it used to differ silently.

`DivergenceIT` forks real disks by rolling all of them back, and brings a voter, a read replica and a leader back from the lost history.
We did not measure the cost. It is one CRC32C pass over each entry, and a multiplication for each command.
