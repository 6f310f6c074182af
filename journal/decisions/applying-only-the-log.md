# Applying only what the log holds

Date: 2027-01-05. Area: catalog. Status: decided.

> **Question.** How do we make sure that every node can read, and applies, the same request? And what does an operator do when an entry stops the voters anyway?
> **Choice.** A submission can only be made by decoding its bytes, and the leader decodes its own entries like any follower. An operator skips single requests by a checksummed line in each voter's `skip-list`.
> **Deciding fact.** One request of 60 KB stopped all three voters for good. A second way to do so, with 530 colliding JSON keys, would have survived the obvious fix.
> **Status.** Built, and tested on real processes. The cost of decoding on the leader's apply thread has not been measured.

## The problem

An independent review sent a `create_table` in UTF-16 with a mapping key of 30,000 `é`. Jackson counted 30,000 characters,
which is under its limit of 50,000. The node wrote the request to the log in UTF-8, where Jackson counts 60,000 bytes. The leader
applied the object that it had parsed. Every follower failed to decode the entry and halted, as did the leader after a restart.

The unchecked key was the trigger. The cause was that the leader had two values, an object and some bytes, and nothing made them agree.

## Making them agree

The first two options were only reasoned about.

| Option | Verdict |
|---|---|
| Check mapping keys and accept only UTF-8 | Done too, but it fixes one instance. |
| The leader parses every request again when it applies the entry | Simplest. But the apply thread limits the commit rate, and the leader's is the busiest. |
| Decode once where the request enters, and reuse the result only for the same bytes | Chosen. |

`Submission` has one private constructor, which takes bytes. A write on the call stream is therefore still parsed once. A write over HTTP is
parsed as JSON, encoded, and decoded again, which for publishes, hand-offs and folds is the cheap binary form.

The leader no longer hands commands to its own state machine. It reads the entry as followers do, with the stamp and each sender, and
uses a parsed request only after comparing its bytes with the logged ones. That also closes a gap that we found by reading: a JWT's group with a
lone surrogate was one name on the leader and another in the log.

## A wrong guess: decoding is not a pure function

We assumed that bytes which decode on one node decode on all. Jackson keeps a table of the keys that it has seen, shared by all its parses,
and rejects input when too many keys collide. Keys that are permutations of the same four-byte blocks collide under every seed. On the old
code a mapping with 530 such keys was rejected by a fresh JVM, and accepted by one that had parsed 3,000 other keys before. So a
client could have primed the leader and then stopped the followers, however carefully the leader had decoded the request. We did not run that against a cluster.

Requests are now parsed without that table, from text that we decode ourselves. Jackson's remaining limits depend on the input alone. Taking JSON out of the log
altogether would be safer still across upgrades of Jackson; it needs a binary form for sixteen more types, and was not built.

Making every `ByteReader.text` strict failed a test: packed lists check their texts lazily, so a damaged cut would have thrown long after it was accepted.
Only a client's commit is read strictly.

The fuzz target now also compares each table with its JSON cut, binary cut, delta and backup, every read before and after a snapshot, and each outcome with its
retry. The default build puts seven hostile texts in place of each string of a script, and flips bits in 1,000 binary requests. One minute of Jazzer made 38,759 runs and found nothing.

## Getting past an entry

The halt stays: a node that skipped by itself would fork from one whose release can apply the entry. These were reasoned about, and the last was built.

| Option | Verdict |
|---|---|
| Log a "refuse entry N" command | Every node would agree by construction. But halted voters cannot commit it, and a node would have to vote while it cannot apply. |
| Rewrite the entry on each disk | Two entries with one index and term break Raft's log matching, and nothing would notice. |
| Restore a backup | Loses every commit since, and quarantines every table. |
| Skip listed requests only if they fail | A later release that can apply the request would replay the log to another state. |
| Skip listed requests always | Chosen. |

The halting node tries the entry's requests one by one on its immutable catalog, so it names exactly those at fault. A skipped request is remembered as
refused. Without that its client, which heard *unknown*, would retry under the same id and stop the voters again. A voter does not feed such an entry to
its read replicas; they take a new copy, and need no list.

The price of a list on each disk is that an operator can make the lists differ. The [running hash](running-hash.md) covers whether each request was saved, so
that cannot stay silent. `UnappliableEntryIT` gives one voter an incomplete list and a release without the bug, and sees it stop.
