# Witnesses left on former hosts

Date: 2027-01-05. Area: catalog. Status: decided.

> **Question.** How does a voter know that the witness it finds is its latest, and not one that it left on this host before it ran elsewhere?
> **Choice.** Each witness has a generation, which all other voters store on disk before the voter opens. A voter believes its witness only after a majority has answered, and none knows of a later generation.
> **Deciding fact.** With the old rule, real processes served a cut without a saved commit, and the simulation lost a commit in its 123rd walk.
> **Status.** Built. Three cases [remain undetectable](#what-remains-undetectable).

## The problem

The [rule for old disks](old-disks.md) assumed that a witness is either right or absent, because it dies with the boot. An
independent review showed that this is false for a voter that changes hosts. The voter leaves a witness on the first host,
helps to save a commit from a second host, and returns to the first with the disk that it had then. Witness and disk
agree, so the voter was cleared at once. It elected a leader that lacked the commit, and the cluster forked. Our own
advice to mount the host's `/dev/shm` into containers leaves such a witness behind at every rescheduling.

## Options

Only the last was built. The verdicts on the others come from reasoning.

| Option | Verdict |
|---|---|
| Always ask all voters, and drop the witness | Safe, but after plain kills a majority no longer resumes (promise 9.2) |
| Erase the witness at shutdown | A killed process erases nothing |
| Keep the others' generations in the witnesses only, with no disk write | Our first design. It fails when the whole cluster moves and returns: all the old witnesses agree with each other |
| A set of random ids for each member, in place of a counter | Needs no order, but grows with every reboot, and is too large to send with each message |
| Record the generation in the Raft log | After a power loss nobody leads, and voters must open before one can |
| Generations on every voter's disk, confirmed by a majority | The review's sketch, with the four additions below |

## The rule

A voter **without a current witness** runs a counted round among all voters, as before. It then chooses a generation above
every one that it has heard of for itself, and announces it. Each voter syncs an announced generation before it answers. The voter
opens on a counted round in both halves of which every disk, its own included, held the new generation.

A voter **with a witness** stays closed until a majority, itself included, has answered two rounds in a row from the same
processes. If none of them knows a later generation, the witness is current and the voter opens on it. Otherwise the voter is
treated as rebooted.

The sketch needed four additions:

1. **Two rounds on both paths.** Otherwise a voter can record a generation, lose it with its disk, and relearn from voters that have not recorded it yet.
2. **A voter stores all that it heard before it opens.** Otherwise disks that go back one after another, each a minority, would erase a generation.
3. **Every Raft request and reply carries the sender's generations,** which the receiver syncs first if they are news. Otherwise a voter that
   joins later never learns of a move. It cannot be made to ask the voter that moved, which may be down.
4. **An empty disk does not count towards the majority,** and a change of voters needs a majority on both sides. An erased
   former voter would otherwise confirm a witness from its own days.

## Why it is safe

Call a generation *opened* once a process has opened with it, and a disk *good* unless it has gone back since its voter was last cleared.
A1 says that every majority contains a good disk at every moment. First take a fixed set of voters.

**Claim: every good disk holds every opened generation.** Before a generation opens, every voter answers two rounds from one process
with the generation on its disk. So at a moment T between those rounds, all disks hold it. A disk that goes back after T is good again
only after its voter has opened, on two rounds that a majority answered from the same processes. Between those two rounds one
of that majority had a good disk, which by induction held the generation. A running process's disk does not go back, so the second
answer showed the generation, and the voter stored it before opening.

**Generations rise.** A new generation is chosen after a counted round, which includes a good disk. So it exceeds every opened one.

**A witness that is believed is current.** A later process can have made promises only by opening. It opened either on
this same witness, which it then kept up to date, or with a higher generation. In that case the majority's good disk holds the higher
generation, and the witness is refused. From here on the argument of [old-disks.md](old-disks.md) applies unchanged.

**After plain kills a majority resumes.** No process has announced anything, so every witness is current, and closed voters answer each
other. A voter that was started on another host and could not open there has announced nothing either, unless all voters answered it.

**When the voters change,** the claim holds for the log instead: whoever holds an entry knows the generations that its leader knew when
it sent the entry. A move is recorded by all voters of the best log, and the second round shows that no further change had been committed.
So the leader that finishes the next change knows of the move, and tells the newcomer. A newcomer's own generation is recorded by a majority
before it opens as an outsider, and each acknowledgement that it gives carries the generation too. This part is an argument by cases and less
tight than the rest. It also rests on the simulation.

| Case | What follows |
|---|---|
| One voter | It is its own majority, and A1 allows it no bad disk. It asks its configured peers once, and believes any that contradicts it |
| Two voters | Each needs the other to serve anyway, so a move is noticed unless both disks go back |
| Three or five | As argued above |
| A replaced member | At the same address it keeps its generation, and the new process chooses a higher one. At another address it is [another member](../bugs/catalog/a-removed-namesake-outdated-the-witness.md) |
| A restored backup | It has a new cluster id, and so other witness files and no generations |
| Vouching | The voter takes a new generation without waiting for the silent voters. They learn it from their first Raft message |

## What remains undetectable

- **A snapshot of a machine's memory.** A witness that is rolled back together with the disk, in the same boot, has the current
  generation and false contents. Nothing outside the voter changed, so no rule of this kind can notice. The same goes for a copied witness.
  Reboot such a machine, or delete the witness, before the node runs.
- **A majority that never heard of the move.** The voter returns with its old disk and reaches only nodes that were not asked when it
  moved: a removed voter that was never erased, or a voter that has been silent ever since an operator vouched. To all of them this looks
  exactly like a restart after a kill, which promise 9.2 requires to succeed.
- **A disk and a witness from when the voter was alone,** while none of its configured peers answers. The reason is the same.

In each case the [running hash](running-hash.md) stops the nodes of the smaller history when they meet the others. It cannot undo what they served.

## The floor after a truncation

The same review found that a kill between truncating the log and the next append blocked an intact majority. The witness's floor
could only rise, so the voter waited for an entry that a leader had told it to drop. The witness now mirrors the gate, and its floor falls with a
truncation. That is safe because a restart then changes the gate no more than a pause does. A leader truncates only entries
that conflict with its own log, and those were never committed.

## What it costs

A restart takes two rounds of queries, 25 ms apart, where it took none. A round waits 50 ms for a frozen voter once a majority has answered.
A reboot takes two more rounds than before, and one sync on each voter. Each Raft message grows by the voters' names and a few bytes for each.
These figures are from the code; we did not time them.

## Evidence

| Check | Old rule | New rule |
|---|---|---|
| `OldDisksIT.aWitnessLeftOnAFormerHostDoesNotClearAnOldDisk` | served version 1 after version 2 was saved | passes |
| Walks with host changes, 3 founders | a committed entry lost, at seed 122 | no violation in 10,000 walks for each of 1 to 5 founders |
| The same, 4 founders | two leaders in a term, at seed 1176 | the same |
| A kill after a truncation, 3 and 5 voters | no service | passes |
| `torture --faults former-host-decides` | as a planted bug, reported under 1.1 and 18 other promises | no violation in a run of 159 s, with `change-host` too |

The walks leave out the second and third undetectable cases. The four additions came from reasoning, not from a failed walk. We then
removed each in turn (the two rounds once for each path, and of the fourth only the rule on empty disks), and a written case in `ChangingHostsTest` or
`ChangingVotersTest` failed every time. The two cases for the two rounds had to be mended or added before that was so.

The longer walks also found a stall that needs no change of hosts. A voter that is leaving, and alone holds the last entry of that change, waives its vote
so that the others can elect. After a reboot its own floor refused the candidate first. The waiver promises nothing, so it now comes before the gate.
One other walk ended in a [known stall](old-disks.md#what-it-does-not-cover) that the test failed to recognize, because it took an outsider's log for the best.
It now looks only at voters.
