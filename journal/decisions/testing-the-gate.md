# Testing the gate

Date: 2027-01-04. Area: testing. Status: decided.

## The problem

The [rule for old disks](old-disks.md) was checked as a model, and the server implements more than that model has. Its
counter-examples need one message held back across a restart, which real processes under random faults almost never
give us. So neither the model nor torture said much about the code that ships.

## Options

| Way | Verdict |
|---|---|
| Unit tests of `RejoinGate` and `ReadQuorum` alone | Each clause can be shown, but not that the clauses together keep a promise |
| The real library under a simulated network | Not tried. It has its own threads and timers, so a seed would not fix a run |
| A small Raft of our own around the real classes | Built |

`RejoinGate`, `Witness`, `Recovery`, `RecoveryRound`, `DiskState`, `ReadIndexProtocol`, `ReadQuorum` and `ReplicatedCatalog` run unchanged. The price in the
server was one interface with two methods, `Network`. What the simulation cannot see is the library itself, and the
code that joins it to the gate. That is left to the acceptance tests, to torture, and to `raft/Group`, which
runs the library in one JVM and lets a test hold or lose single messages.

## What was found

By reading the library's source beside ours:

- A read confirmed by equal logs could run ahead of the leader, and could hold off elections for ever. See
  [the read barrier](read-barrier.md).
- A voter that had forgotten a term later than the leader's refused that leader for ever, and never told it why. The
  model hid this, because it lets any voter raise its term at any time. So in our walks nobody campaigns while there is a
  leader, once the faults have stopped. An acceptance test met the same bug minutes later.
- A voter that slept through a replacement would not pre-vote for the newcomer, so a majority elected nobody.

By the random walks, all of them stalls:

- The floor counted the logs of nodes that were not voters. A newcomer took an entry that the leader had sent and not
  synced, the power failed, and then every voter waited for an entry that only an outsider held. Fixed.
- A voter that was added before it had caught up could leave a cluster of two without a leader. Adding now waits until
  the newcomer is cleared, and the walks add only cleared nodes.
- One case that we left, and [list](old-disks.md#what-it-does-not-cover). The walks vouch in it.
- A voter that was leaving could block every election. [Fixed](old-disks.md#while-the-voters-change).

No walk found two leaders in a term, a lost commit or a stale read.

## Can these tests fail?

We weakened the real classes in 40 ways, one at a time: each simpler rule that the model broke, each addition to it, and
each condition of a read round. The tests caught 36. Three showed missing tests, which we added: the witness's term, a
known loss when every disk goes back within one term, and half of an even number of voters. The last, a leader that
answers before it has applied an entry of its own, we believe harmless: it names no entry until one of its own is
committed.

The walks alone, 500 for each size, caught 22 of the 40. They missed, for example, counting a round in which a voter
restarted. That takes five voters and about ten events in one order, which is why each counter-example is also written out
as a test.

## Wrong guesses

The first walks delivered one message at a time, chosen at random. Messages piled up, and a whole walk served about two
reads. Now an event delivers half of all that is under way, and a walk serves about ten. The test fails if its walks
stop serving reads, spoiling disks or changing voters.
