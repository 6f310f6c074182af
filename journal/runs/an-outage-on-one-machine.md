# An outage on one machine

Date: 2027-01-05. Area: catalog. Status: past.

> **Question.** How can torture show, on one machine and in minutes, a stall that took six minutes at 53,000 commits a second?
> **Choice.** Small heaps, and commits that each leave over a kilobyte of history. That load is checked as it runs, and only its totals are recorded.
> **Deciding number.** The nodes of 4b3ba48 stop committing after 97,000 such commits. The scenario demands 200,000.
> **Status.** In force, as `fedcat torture --scenario outage`. It has not yet passed: see the runs below.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Record every commit, as the other scenarios do | The judge holds the whole history in memory, and a commit's JSON is about ten times what it leaves in a node's heap. |
| Shorten the retention, or run for a fixed time | A short retention frees the history that is meant to pile up. In a fixed time, a slow machine would pile up less and pass. |
| **A peak load that checks itself, beside the usual recorded one** | Where each lane ends is a function of the number of publishes, so every cut is checked in full with no record. The price is that the judge cannot account for every version. |

## The first runs

Both were `--seed 1`, on a machine of 32 cores whose load average was above 100.

| Nodes | Before the outage | After the restart |
|---|---|---|
| 4b3ba48, with the scenario grafted on | Commits stalled at 97,000: "the leader is short of memory". | Cuts came back, with two elections. Writers did not. |
| With history on disk | All 200,000 were saved. **But in 11 seconds a publish was over 5 s late, by up to 6.8 s, so the run failed.** | Cuts were back after 5 s and writers after 17 s, with three elections. |

In the second run two voters had about 100 MiB of live objects, yet the leader often counted more than its limit of 268 MiB, and turned commits away. It counts the old
generation's garbage and 4 MiB for each change of schema, and it asks for a collection only every 5 s. The crowded machine also caused ten elections before the outage. We have not
separated the two causes.

We then tried asking for a collection after 1 s whenever the last one had made room. That was a wrong guess: in one run of the same scenario, the usual
load got 40,610 `overloaded` answers to writes in place of 7,650, and writers were still 10 s behind half a minute after the restart. Perhaps each new marking
cycle cancels the mixed collections that would free the garbage. The change was dropped, and the scenario was left as it is.

At this size the scenario does not reproduce the storm of elections that an independent review saw at the Fleet's load. The benchmark's `fleet-outage` workload is for that.
