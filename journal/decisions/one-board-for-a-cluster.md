# One board for a cluster

Date: 2027-01-10. Area: stores. Status: in use.

**The problem.** Each Kafka log had two topics for its holds and its roster, and each claim joined it again with 81 requests. 110,000 tables would add 220,000 topics, and 2,000 took two minutes to start.
A takeover joined every log anew.

**What makes it hard.** 9929a886 knows only a log's own board, and so does a login with the documented rights. Nothing that we can write stops either from creating that board and trimming by it.

**The choice: a shared board never permits trimming.** It is a list of who reads a log, with their keep marks and notices, for the day when somebody wants to trim it. That one gives the log its own boards, and the notes move there.
So every rule about floors, permits and lost holds stays as it was, on the boards that every release sees. Trimming is off by default, so the default adds two topics.

| Who might trim | Why it spares a shared hold |
|---|---|
| This release | It leaves a forwarding note and then copies the notes. A writer looks for that note after each write |
| An earlier release, by a board that was there | A table looks for that board before and after it posts, and then uses it |
| An earlier release, by a board that it makes later | Every process that has joined sweeps all logs within a minute, and copies the holds. A trim needs an operator's word, and comes a retention after the board at the soonest |
| A login that may not read the shared board | A cluster with ACLs shares nothing unless `holds.topics=shared`. Then as in the line above |
| Anybody, after the shared board was lost | No log that depends on it has a permit. The roster still names who is missing, and pools post their holds again |

What is left needs three things at once: an operator with an earlier release confirms a list that lacks a table, no process of this release runs for a whole retention, and that table has unmoved records.
The changelog says to confirm with this release.

**Options that lost.**

- *Permits on the shared board, once no own board exists.* It would save the topics of trimmed logs too. But an earlier release can make its board between that check and the deletion, and one login could forge another's permit.
- *Sharing only by a setting.* The first start of a large company would create 220,000 topics by default.
- *A board for each login.* A trimmer could then see no other tenant's holds.
- *Sharing for every table.* A pool of 9929a886 fails on a table whose log has no board of its own. Inherited tables keep theirs, so a rolling upgrade is as before.
- *Several partitions,* so that a command reads less. Adding one would look like a loss.

**Joining.** A process follows both topics in memory, and one fetch catches up for all who wait. A table whose hold it remembers asks nobody. A pool joins its sleeping tables 2,000 at a time, without opening a store.
The notes on a deleted topic are taken down after an hour or two. A dropped table leaves one note on the roster while its topic lasts.

| Measured on crowded cores, one run each | |
|---|---|
| Topics added for 8,800 tables | 2 |
| Posting the notes of 110,000 logs, in batches | 3.8 s |
| A new process reads both topics; the heap that they take | 0.7 s; 90 MiB |
| One reading afterwards | 0.7 ms |
| A sweep of all 110,000, without its pauses | 0.6 s |

The 110,000 logs were names without topics, on one broker.

**Checks.** `MovingBoardsTest` plays seeded histories with kills and freezes at every call to a board. It fails without the forwarding note, and without the copy. It passes without a writer's look after its write, since the next reading or sweep does the same. `SharedBoardsLongIT` has real brokers and logins, and `harness/upgrade/shared-holds` a real pool of 9929a886.
A restore was tried once from end to end: its keep mark lay on the shared board, moved with `trim=true`, and held the topic until the discard.
