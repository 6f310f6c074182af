# Backup and restore

Date: 2027-01-04. Area: recovery. Status: decided.

Later fixes replaced the rewind and the keeping of grants that are described here. See
[a-check-dropped-a-column.md](../bugs/recovery/a-check-dropped-a-column.md) and [a-restore-revived-keys-and-grants.md](../bugs/security/a-restore-revived-keys-and-grants.md).

## The problem

Copying the catalog is easy, since it is an immutable value. Going back to the copy is not. The world has moved on:
clients hold later versions, stores have seen later tokens, and rows have been moved into files that the backup does not
list. Nothing here was measured; the choices come from reasoning and from one failed test.

## Numbers must not come again

A client that holds version 900 of a table is told "unchanged" by any catalog whose table last changed at 900. A file that
carries token 70 belongs to whoever holds token 70. Table ids name directories in the stores.

| Way | Verdict |
|---|---|
| An epoch beside each number | Every format, client and store would change, for an event that may never come |
| Add a large constant | A second restore of the same backup gives the same numbers again, and a first restore that went wrong is just when there is a second |
| The operator names the jump, as etcd's does | The same, unless they keep a record |
| Go on from the microseconds since 1970 | Built. No catalog gives out a million numbers a second, so each restore begins above all before it |

This is the one place where a wall clock decides something. A clock that would give out the backup's own numbers again is refused. The numbers stay
exact in JavaScript until the year 2255, and take eight bytes on the wire instead of three or four.

The catalog clock jumps likewise, to the milliseconds. So every old request id is `forgotten`, which is the truth: it may
have been saved, and lost.

## One restore for several founders

Founders that each restored for themselves would hold different catalogs at the same place in the log. We thought of
preparing one file for all, and of restoring a single voter that then grows. Neither was needed. The snapshot's place in the
log is its version, so no two differ at one place, and [the gate](old-disks.md) already lets only the best log lead. It does not
matter on how many founders the backup is restored.

## Stores that have moved on

Suppose that rows went from the log into files after the backup, and the log was trimmed. The restored table names records
that are gone, and the files with their only copy are orphans by rule 6. The first collector would delete them.

So a restored table is in **quarantine**: it takes no commit but its drop, and gives out no claim and no retention. Workers
need no change for that, and a forgotten one is harmless. `backup check` reads the table's rows, and only then lifts it. The
check is a command and not the node's, because a node never opens a store.

A check that can read the log today proves too little: the table's hold may have moved on, and another table's collector
could trim tomorrow. So the check takes the hold again, and compares the log's floor.

## A wrong guess

We expected a row store to treat all that came after the backup as staged, and erase it. The first end-to-end test showed
that it refuses: "lane 0 has committed revision 7, so it refuses to go on from 2". That fence is right for every other
case, so it stays, and lifting the quarantine now rewinds each lane. The rewind carries a token between the old catalog's and
the new one's, so a repeated or late one does nothing. Reading that code showed a second trap. A column that was added after
the backup would be collected as unused, and adding it again would then fail every scan. The rewind forgets such fields.

## Whose clock is wrong?

At first a restore also refused a clock from before the time in the backup's label. An independent check took a backup from a node
whose clock was 15 minutes ahead, and a machine with the right time could not restore it. Worse, the message told its operator to set
that clock, which would have endangered the next restore. Two clocks that differ do not say which is wrong, so the command now warns, and
goes on. The price is that a slow clock on the restoring machine is no longer always stopped.

## Keys that were revoked

A backup cannot know which of its keys were revoked later, and at first a restore revived them with only a line in the
guide. Always dropping them would lock out every job on the worst day. So a backup with keys is restored only with
`--keys keep` or `--keys drop`. Grants are always kept, and the command says that revoked ones are back.

## What is left out

There is no recovery to a point in time, and nothing adopts the files that were written after the backup. A row-store lane or
source that was added after the backup, and is added again under its name, is not rewound, and refuses its writers.
