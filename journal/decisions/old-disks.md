# Old and empty disks

Date: 2027-01-04. Area: catalog. Status: decided.

## The problem

Raft assumes that a disk never goes back. Restored backups, cloned volumes and wiped directories all break that, and then
plain Raft loses saved commits: A and C save one, A dies, C returns with yesterday's disk, and B and C elect a leader that
never saw it. Earlier research reproduced this on both SOFAJRaft and Ratis. A disk cannot show its own age, so the answer
has to come from somewhere else.

## Options

The verdicts in this table come from earlier research, which explored a model of each rule for 3 and 5 voters.

| Rule for a starting voter | Verdict |
|---|---|
| Withhold its vote until its first successful read barrier | Safe for votes, but a restart of the majority never elects anyone, and it still acknowledges a deposed leader |
| Ask a majority what they hold | Fails with 5 voters |
| Ask all the others, once | Fails with 5 voters: an answer can be forgotten by a restart before the round ends |
| Ask all the others, twice from the same processes | Holds, but two restarted processes wait for a dead third |
| The same, with a witness in memory-backed storage | Holds, and after mere process crashes any majority resumes |

We built the last.

## The rule

The code in the server's `gate` and `recovery` packages cites these clauses.

1. A voter starts **closed**, and no Raft message passes. It still tells anyone who asks its term, its log's position and
   an id drawn at this start.
2. It queries all the other voters in rounds. A round counts if each answered it and the one before under the same id.
   The first counted round opens it and fixes its **least term**. It also sets its **floor**, the best position, which later counted rounds [may only lower](../bugs/catalog/a-newcomer-counted-before-it-could-vote.md).
3. A vote request passes, in or out, only above the least term and at or above the floor. A leader's messages pass only
   from the least term up.
4. It is **cleared**, and serves clients, once its disk has reached both.
5. Its **witness** records the term and position before any peer can learn of them.
6. After a restart, the witness stands in for the first counted round, once a majority has confirmed that it is
   [the voter's latest](former-hosts.md). That condition was added after a review forked a cluster without it.
7. A voter that knows it has lost data casts no vote until it is cleared, unless it is one of two and [the other proves that it has lost nothing](../bugs/catalog/one-of-two-voters-waited-for-an-operator.md).
8. With no witness and a voter missing, it waits. It can be removed and added again while a majority serves; otherwise an
   operator must vouch for the disks.
9. Founding is a command of its own. An empty directory can only join.
10. A voter that is joining or leaving counts a vote or an acknowledgement only after a **recount**: every process that has
    replied in its term is still running.

## What the model left out

The model has one log write that is durable at once, fixed voters and no library. Each of these came from reading the
library's source beside the rule, not from a failed run.

- **A leader sends entries while it writes them.** Our first design raised the witness before sending. Kill all three under
  load, and the leader's witness then names an entry that no disk holds, so it would refuse every candidate until the
  third node returned. The witness now follows the durable log only. That is safe, because the leader counts its own
  copy only once it is durable.
- **The same gap, from the other side.** A follower can acknowledge an entry, lose its disk and ask the leader, all before
  the leader's own write ends. The leader still counts that acknowledgement. So a leader reports what it has *sent*.
- **A lone voter needs no message to win.** A gate on the transport cannot stop it, and a disk from the days when the
  cluster had one voter believes that it is alone. The gate therefore also checks the vote for itself, in `TermStore`.
- **A lone voter has nobody to ask.** An acceptance test grew one voter to three, rebooted the first with its disk from
  when it was alone, and got a stale cut. We had reasoned that the witness covered this, and forgotten the reboot. Such a
  node now asks the peers of its configuration file, and a lone voter refuses to add a node that is not listed there.
- **An old disk has an old idea of whom to ask.** The voters are taken from the best log among the answers, and from both
  sides of a change that is under way.
- **"Ask all" would block the replacement of a dead voter**, because the newcomer would wait for it. A node opens without
  a counted round when a majority confirms that it is not a voter, since nothing can rest on its promises then.
- **A known loss stays known.** If every disk went back, a counted round would lower the floor and the cluster would carry
  on as if nothing had happened. A voter whose witness proves a loss keeps that position as its floor until an operator
  vouches.
- **The witness carries the kernel's boot id**, in case its directory turns out to survive a reboot.

## While the voters change

At first we listed a disk that goes back during a change of the voters as not covered, and guessed that it took a
message delayed for a whole restart. Written out for the simulation, it was worse. `ChangingVotersTest` has each case,
and each failed on the code as it was.

| What happened | Now |
|---|---|
| **A saved commit was lost.** The voter that was leaving had won an election midway. It counted an acknowledgement whose giver then went back, and the survey did not ask it, because the best log no longer named it. | Clause 10 |
| **Two leaders in one term.** Only the newcomer held the entry that added it. It stood, and counted a vote that was then forgotten and given again. Nobody knew to ask it. | Clause 10 |
| A newcomer that went back was told that it was no voter, and opened without a survey. Its leader had not yet applied the change. | It must also have seen the logs of a cleared majority |
| A leader reported the position that it had sent with the voters that it had synced, so the survey left out the newcomer. | The voters come from the best *durable* log |
| Two former voters, erased and running, answered for a disk from their days, and it opened. | If half the voters answer with empty disks, the configured peers must answer too |

The first two have one cause: the survey cannot ask everyone who may be counting. These were the ways out. We built only
the last.

| Way | Verdict, by reasoning |
|---|---|
| Survey the leaving voter too | Removing a dead voter is how a rebooted one gets going. And nobody knows of the newcomer |
| A voter that is joining or leaving never stands | With four voters and one dead, its vote is needed. If its log is the longest, nobody wins |
| Replies carry the start ids that their senders know of, as in published work on diskless recovery | The library cannot be told to take a vote back |
| Hold each reply until all that have replied prove to be the same processes | A majority then held its promises at one moment, so any survey meets one of them. Two more round trips, for that one node and only during the change |

A leader no longer removes itself. It hands over first, so a leaving voter leads only if it wins an election midway.

With disks going back during changes, the random walks found no loss, before the fixes or after. The written cases did.
The walks found a stall instead. The voter that was leaving had the last entry of the change on its own disk alone. The
library would not let it stand, and its longer log kept it from voting. We had known that only for two voters, and had
left it to the operator. Such a voter now grants any candidate that has the first half of the change. That half is
committed by then, so the remaining voters decide alone. The walks now go down to one voter, and 3,000 for each size passed.

## What it costs

One write of 160 bytes to memory-backed storage for each log sync. After a reboot, a voter needs all the others. With one
of three rebooted and another down there is no service, which is the price of not guessing.

## What it does not cover

A majority of disks going back at once, with their witnesses gone too, cannot be noticed by anyone. A removed voter must
be erased before it is started again. A witness must not be copied, or rolled back with a machine's memory.
[A witness left on a former host](former-hosts.md) is noticed, with the exceptions listed there.

A disk from before most of today's voters joined finds them only through its configured peers. Keep that list up to date,
and do not leave removed voters running.

Two cases lose nothing, but stop service until an operator vouches:

- One of two voters knows that it has lost data. It casts no vote, and the other cannot win alone. Since then this [ends by itself](../bugs/catalog/one-of-two-voters-waited-for-an-operator.md) if the other has kept running.
- The best log is on a voter that knows it once had a better one, and the others have rebooted, so nobody can stand. It
  could hide its log from them, but if a second disk were bad, that would throw away saved commits that it still holds.

Ending either by itself means that a voter which knows of a loss votes or stands before it has caught up. We would rather stop.
The other way out is to copy the log from a peer while nobody leads. That is a second protocol of replication, which writes
under the library's feet, for two rare stalls that one command ends. We looked again, and left them.
[Testing the gate](testing-the-gate.md) says how the second was found.
