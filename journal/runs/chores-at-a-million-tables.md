# Chores at a million tables

Date: 2027-01-08. Area: catalog. Status: open.

A sole voter with a heap of 12 GiB held `FleetCost`'s million tables and 1.2 million claims. It shared eight cores with the command, on a host whose load was seven times its cores. Both had a profiler attached.
So the processor times say more than the waits. Each figure is one run, but for the new listing's two.

| Chore | Before: s; the command's processor s | Now |
|---|--:|--:|
| `backup create`, of 1.38 GB | 83; 79, in a heap of 8 GiB | **20; 22, in 128 MiB** |
| `table list` | 25; 9.8 | 23 and 21; 10.2 and 11.5 |
| `table health` | | 64; 25 |
| The console's page of tables or of health, the metrics, the nodes | | 0.04 to 0.07 |

The backup is streamed to its file, and checked one table at a time. It used to be held in one array, and built into a catalog.

Listing gained next to nothing from looking a page's tables up together. Its thousand pages go in turn, and the node and the command never work at once. Several cursors, split by namespace, would be next.
A pool for all tables was still in its first listing after a minute on sixteen cores at a load of 110, and takes no table until that has ended. Dropping was not timed again.
