# Faults and attached fields at 1eca678b

Date: 2027-01-09. Area: checks. Status: done.

An independent test on Kafka, PostgreSQL and MinIO, on four cores of a crowded machine. Each run had only one storm of faults.

| Checker | Faults | Rows sent | Answers judged | Planted errors caught | Result |
|---|---|---|---|---|---|
| `crossing`, beside other scripts | 12 | 82,771 | 31 | 24 of 26 | Rows right. P51 failed: not all resumed within 130 s |
| The one for real stores | 14 | 86,739 | 223 | 6 of 6 | Clean. Resumed in 96 s |
| `crossing`, alone | 11 | 92,177 | 233 | None planted | No violation. Resumed in 66 s. Stopped for time before its last reads |

In the first run the machine's load reached 260, and queries took 90 s. They did end, and the workers caught up.
Starvation is the likely cause, but the later runs had other faults, so that is not proven. Both missed plants were of P116.

Checked: P2, P4, P8, P13 to P15, P17, P20, P31, P37, P50, P51, P61, P72, P86, P87, P93 to P95, P100, P102, P103, P109, P115 and P134.

## Finds

Each showed twice, and passed without its trigger.

- outside/62: [An upgrade turned an inner field into a retired one](../bugs/stores/an-upgrade-turned-an-inner-field-into-a-retired-one.md)
- outside/61: [Another inner field took a dropped one's place](../bugs/stores/another-inner-field-took-a-dropped-ones-place.md)
- outside/60: [An added inner field read its namesake](../bugs/stores/an-added-inner-field-read-its-namesake.md)

## What held

Structs with 3,000 unread fields, odd names or only later fields. Files without ids after a drop or a rename. Position deletes with equality deletes by a dropped column,
in queries, `verify` and `changes`. The refusal of a cursor after `--replace`. `verify` of logs that were detached, discarded or attached again.

## Leads

- After `add_files`, an inner field that takes another's former name has the table refused. 30b91500 was not compared.
- Not run: `verify` and `changes` after a salvage, the follower's comparison of keys, initial defaults, nanoseconds, dropped and fixed partitions, condensed schemas, Spark and Trino.
