# Two catalogs at one location

Date: 2027-01-05. Area: recovery. Status: decided.

> **Question.** How do two catalogs keep out of each other's data, while one that is restored from a backup keeps its own?
>
> **Choice.** A random id that the first leader draws and a backup carries. It is in every directory, PostgreSQL schema and hold.
>
> **Deciding fact.** The cluster id in the configuration is wrong both ways: an operator may use it twice, and a restore must change it.
>
> **Status.** Built. A restored copy that runs beside its original is detected in most cases, but is not made harmless.

## The problem

An independent review attached one Iceberg table in a staging and a production catalog. Both gave their table the id 1, so both
wrote to one directory, and staging's collector deleted production's files as orphans. Row stores collided in the same way, and
so did holds on a log, which went by the table's name.

## Options

These were weighed by reasoning. Only the last was built.

| Design | Verdict |
|---|---|
| The configured cluster id in each path | A cluster that is wiped and founded again has the same one, and a restored cluster has another. |
| A marker in the store that names its owner | It needs an atomic create, and forbids sharing a bucket prefix or a database. |
| Table ids that start at a random number | No format would change. But ids must stay below 2^53 and rise across restores, which leaves little room, and holds go by name. |
| A new id at each restore, with each table keeping its creator's | A table that is dropped and created again after a restore would have two holds on one log, and the old one would never end. |
| One random id for a catalog and its restores | Chosen. |

The state machine has no randomness, so the leader proposes the id as a command, and only the first such command counts. The first
requests wait for it. Each table carries the id, so it reaches engines wherever a table does. A retention carries it too, and a
store frees nothing for another catalog's retention.

A binary cut writes the id as its difference from the base: one byte when warm, and up to ten when cold. The id would also have
made each listed manifest's path 17 bytes longer, so a cut now lists only a manifest's name.

PostgreSQL cuts an identifier at 63 bytes without an error. With the id and a restored catalog's 16-digit table ids, 16 characters
are left for the source, so a longer name gives way to its digest. `SchemaNameTest` tries every length.

## A backup that is restored beside its original

The copy has the same id, as it must. From a store, a copy for staging and a recovery from disaster look alike.

| Design | Verdict |
|---|---|
| The copy never deletes what the backup named | A real recovery could then never free anything, and its row stores must be rewound in any case. |
| The restore asks the old nodes whether they live | Staging is usually cut off from production's nodes, and not from its bucket. |
| `backup check` looks for files that were modified after the restore | Bringing the stores back from a copy also makes them new. |
| It looks for a hand-off whose *name* has a time after the restore | Chosen. A busy original is seen within one interval of its movers, and the table stays in quarantine. |
| Lifting the quarantine leaves a fence in the file store | Chosen too. Row stores had one already. The original's workers stop with an error, and delete nothing of the copy's. |

An original that is idle until the quarantine is lifted is not seen, and the copy may then erase its later rows. The fence costs one
listing of an empty directory for each hand-off. It is checked before the work, so it does not stop a pass that is under way.
