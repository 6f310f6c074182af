# One Raft group, not shards

Date: 2027-01-04. Area: catalog. Status: decided.

## The problem

The largest load that we aim for is 100,000 tables with 50,000 commits and 1,000,000 cuts a second. The promises ask for
one order of versions, and users want commits and cuts that span tables.

## Options

| | One group | A group for each namespace, or each hash range |
|---|---|---|
| Version order | The log index gives it | Needs a sequencer, or a version for each shard and a weaker promise |
| Commits and cuts across tables | Free | Two-phase commit, and a snapshot protocol on the hot path |
| Tokens, clock, horizon, the old-disk gate | One of each | One for each shard, and rules between them |
| Commits a second | 181,000 to 239,000 for 200-byte commands with no state machine (earlier research) | Grows with the shards |
| Cuts a second | Grows with the nodes: a round costs the same however many reads share it | The same |
| State | All of it on every node | Split |

We did not build shards. The figure for one group is over three times the highest commit rate that we aim for, and reads do
not load the log at all.

## What would change our minds

The figure above leaves out our own state machine, which runs on one thread, and our commits, which are larger than 200
bytes. `docs/performance.md` has the commit rate of the whole system. If that cannot be brought to the target, or ten
minutes of history no longer fit one node's memory, namespaces are the place to split, because few commits cross them.
