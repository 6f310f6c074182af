# A new leader, and a follower that is behind

Date: 2027-01-08. Area: catalog. Status: in use.

## The problem

An entry is revealed once a majority has applied it with equal hashes. With three voters up, nothing waited for the slowest. When the leader was then lost, its successor
[served nothing for up to 12 s](../runs/why-a-lost-leader-stops-a-saturated-catalog.md), although it was elected within half a second and had applied everything. The floor is the election's time.

## The options

| Way | Verdict |
|---|---|
| Reveal on a majority's storing | No. A leader that had diverged would be believed. |
| Serve the last entry that the old leader *said* was revealed | No. It may have revealed a later one just before it died, so a cut would go back. |
| Serve the last entry that the new leader *matched* with the old one | **Built,** as `Succession`. |
| Bound a restarted voter's part by the end of its log | No. A leader, and a follower that hears of a commit early, apply entries that their own disks lack. |
| Slow the leader for a voter that is far behind | **Built,** as `Backlogs`. Commits still need two voters that apply, so only this bounds their gap. |

## Why the cuts are right

A voter *attests* an entry when it gives out its hash there. The leader now sends its own hash with its question, so a follower knows each match when it attests it.

1. Whatever has been shown was attested by a majority. That includes an inherited entry, which the old leader and the new one attested.
2. A voter attests nothing for a leader once it is in a later term. The gate's least term counts, so an old disk does not undo that.
3. So when two of three voters are in the new term, and have attested nothing beyond an entry, no later one was shown or will be by an earlier leader.
4. If the new leader matched the old one at that entry, two of three had its hash. So it may be served, until an entry of the new term is revealed.

A process that has just started does not know what its forerunners attested. It gives no bound until a read round has told it how far the log is committed, and nothing beyond that was ever applied.
So nothing is stored, and the guards against old disks are those of a read. The voters must not have changed since the match, and the leader's clock must be within a second of that entry's, as pins require.

It does not help if the old leader died before the restarted voter had finished one round, or if the third voter had attested a later entry. In the second case that voter is not behind.
Among five voters two are no majority, and the rule is off.

The question now follows the leader's own applying. For an entry of 16 commands or more, a notice goes first, so that followers still apply side by side with it. Both only extend the old message, so no format level is needed.

## The bound

Each voter tells the others its backlog with its audit, ten times a second. While a voter needs over half a second for what it has stored, the leader adds two entries for every three that it applies.
It never waits longer than 10 ms between entries, which leaves 25,000 commits a second, and never for a voter that is silent or only slow to store.

## Tests

`SuccessionTest` plays six stories with three voters and with five. `RandomWalksTest` judges every read through the new rule, with old disks and changing voters.
Removing the bound, the forerunners' round or the check of the term each fails a story, the first two with a stale read.

On real nodes with the Estate's writers and 10,000 cuts a second, the leader was killed while a restarted follower was still replaying. In that one run **cuts stopped for 238 ms** and none failed,
while commits waited 3.3 s for the follower, as cuts used to. The laggard won the first election, and was relieved after 70 ms. The gain of `Backlogs` was not measured alone.
