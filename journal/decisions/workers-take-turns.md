# Workers take turns

Date: 2027-01-04. Area: workers. Status: decided.

## The problem

The first design gave each worker a standing claim. Four needs did not fit it.

1. Any number of movers must share the lanes. A mover with no claim yet is invisible to the others.
2. Ingest, correctors and log-to-rows movers all need the one write claim on a row store's lane.
3. A file can be collected only once its token has ended. That holds for files that compaction has replaced as well as for
   orphans, so a mover that kept its token for a month would keep a month of dead files.
4. After an unknown outcome, a writer may not stage again under the same claim.

## Options

We reasoned these through, and built only the last.

| Option | Against it |
|---|---|
| Standing claims, shared out by a coordinator | A new role that can die, and a membership list beside the catalog. |
| Standing claims, with newcomers taking blocks by force from whoever has most | Every start aborts copies. Equal numbers of lanes are unequal work when keys are uneven. Needs 2 to 4 each want a mechanism of their own. |
| One process that holds the row store's claim, and writes for the others | `fedcat correct` would need it to be running, and a protocol to reach it. |
| **A claim for each piece of work** | Two more Raft entries for each. |

With turns, all four needs are met by one class, `Turn`. There is nothing to rebalance: a block goes to whichever mover is
free. A token stages a lane once, so attempts need no counting. An idle mover that freezes holds up nobody.

At Tidewater's 16 hand-offs in 30 s, the claims cost about one entry a second.

## When is a block due?

A timer in each mover would move every block once for each mover, and would forget a day's ages on restart. So the stores
tell ages (`positionAt`), and a block is due when its oldest row has outstayed the age by one interval. Every mover gets the
same answer from the cut and the store. Three movers shared 144 hand-offs as 45, 52 and 47 (measured, in
[the pipeline](../runs/the-pipeline.md)).

## What we found on the way

- **A fence does not make a retry right.** A frozen corrector's commit is refused, and it tries again under a new claim. By
  then its successor may have applied that file and later ones, which the retry would overwrite. So the inbox checks, once it
  has the claim, that its file is still waiting. Without the check, both cases of `FrozenWorkerIT.aFencedCorrectorsRowsNeverShow` fail.
- **Claims go by the table's name.** A mover that had read one table could take its second claim on a new table of that name,
  and stage rows there. The commit was refused, but the old columns stayed in the new store. `fedcat torture` found it, and
  `RowWriter` now checks the table's id.
- **Stopping by interrupt** would close the file channels that the process's other workers use. Workers stop between rounds.

## Can the tests fail?

We broke six things in one run, and tests for each failed: the inbox's check, the same id on a retry, the position at which a
lane stops, the interval, reading the revision after the seal, and the corrector's hold on movers.
