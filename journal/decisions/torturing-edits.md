# Torture compares edited and keyed tables with a dictionary

Date: 2027-01-08. Area: testing. Status: in use.

Only the simulation checked statements and upserts under faults, and it has no Raft, no DuckDB and no real processes. `torture --scenario edits` has those.

**A statement's outcome may be unknown to its sender.** One way is to search all orders and outcomes. Instead the commit's author spells the statement out, as for corrections, and the recording proxy settles every commit.
The judge then applies them in the order of their versions. A statement does not change rows that arrive after its cut. So it names one key of a keyed table, or only ids that it has seen, and must act as if it had run at its commit.

It is a scenario of its own, so the usual load and its seeds are unchanged. It has found no bug in the product, in three runs of 20 to 30 s on an overloaded machine. One of those saved only 54 statements and corrections.

| Planted bug, in one run of 40 s | Does to a row | Reported under |
|---|---|---|
| `graves-not-read` | revives | 13.7, 10 times |
| `older-delete-wins` | loses | 13.7, 103 times |
| `stale-key-index` | doubles | 13.7, 3 times |
| `edit-of-a-dead-row` | doubles or revives | 13.7, 30 times |
| `edit-over-a-correction` | loses a correction | 13.3, once |
| `replay-undoes-an-update` | loses an update | first missed; 13.7, 17 times, once the producer repeated its last 600 records about every second |
| `correction-of-a-dead-row` | loses a correction | **missed.** Only the simulation finds it |

Three of those runs also had false reports under 13.1 and 13.3. The harness had taken a row's negative amount for its `seq`, and could not parse that author.
