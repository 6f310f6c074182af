# Testing the promises on real processes

Date: 2027-01-04. Area: testing. Status: decided.

## The problem

The state machine is checked against a model in one JVM. That says nothing about sockets, disks, the Raft library or the
order in which a node starts. And a fault test that passes proves little until it has been seen to fail.

## What we do

Each test in `acceptance` founds a cluster of processes and uses the public API. Most fault tests run under `Traffic`,
which holds every cut against the commits that were saved. Its readers use plain HTTP, one for each node, because the Java
client turns an older version into an error and moves on to another node, which would hide the fault.

A replay of recorded messages in one JVM would be faster and repeatable. We did not build one: the bugs below lay in the
library, the HTTP server or the heap, which it would have left out.

## Do the tests fail when they should?

We planted these faults, some of them together, and ran the tests that should notice. Each was noticed.

| Planted fault | Failed |
|---|---|
| reads skip the majority round | 8 of the 9 tests in `NoMajorityIT`, `SavedCommitsIT` and `VersionOrderIT` |
| a starting voter is cleared at once | all 4 cases of A, B and C; in 2 of them B or C served a cut without the saved commit |
| a takeover leaves the old claim live | both stale-mover tests |
| outcomes are not looked up | the lost reply, and the refusal that must stay one |
| the horizon ignores the retention | the test of a served cut's pin |
| the client overlaps its cut requests | the test of delivery order |
| the cluster id is not checked | the stranger, which served a cut |
| `System.nanoTime` in `catalog` | `ArchitectureTest` |

## What they found

| Found | Fix |
|---|---|
| A founder, rebooted with its disk from when it was alone, served a stale cut. | It asks its configured peers; see [old-disks.md](old-disks.md). |
| A voter whose term was above the leader's never rejoined: the gate dropped the leader's appends without saying why. | It answers with its term. |
| Adding a voter succeeded while its log was empty, since the library allows a lag of 1,000 entries. Killing the others then left no majority. | The reply waits until the voter is cleared. |
| Under load a follower installed one snapshot after another, over 200 in a row, as the log was truncated behind each. | The leader puts off its next snapshot while it sends one. |
| One commit of 1 MB, and one request for a cut, each ran a node out of memory. | A limit on what a commit defines; a cut names a table once. |
| A removed voter went on forwarding writes. | It answers 503. |
| A body that never ended was never answered. | 413 as soon as the limit is passed. |
| Thirteen kinds of bad JSON were explained in the parser's words, some with Java class names. | `JsonMistakes`. |

The third showed only on a busy machine, and hid the fourth. It passed on a quieter one, where the new voter catches up
before the test's next step.

## A wrong guess

The first `Traffic` handed off every range under the table's first schema, since "adding a column refuses no hand-off".
The catalog refused them, and was right: those positions were published after the column was added, so the copy would
have lost its values. Promise 2.5 now says what "in flight" means.

## What it costs

The classes run in parallel, one for every three cores. Measured on a shared 32-core machine, so noisy: the slowest class
took 67 s at a load average of 15. Pinned to two cores of that machine, while its load average was about 50, the 155 tests
of that time took 13.5 minutes.
