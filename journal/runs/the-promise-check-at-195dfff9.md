# The promise check at 195dfff9

Date: 2027-01-09. Area: testing. Status: past.

An independent check after the last fixes, with eight cores of a busy machine for each run. No run showed a lost row or a wrong answer.
Three runs passed. **Seed 6 did not:** the harness failed, and so that run proves little. It also showed a query that waits far too long for a dead PostgreSQL.
No run was repeated. The promises, and what **R** and **C** cover, are those of [the check at e5eb667c](the-promise-check-at-e5eb667c.md).

## The runs

Seeds 3, 4 and 6 ran side by side as `harness/rows/everything SEED 120`, with five voters.

| Seed | Run | Faults | Amounts | Planted errors found | Result |
|---|---|---|---|---|---|
| 3 | R | 34 | 18,446 rows, 1,182 corrections, 263 answers, 184 keyed answers, 1,607 cuts | 27 of 27 | passed |
| 3 | C | 72 | 161,887 calls | 32 of 32 | passed |
| 4 | R | 37 | 18,981 rows, 1,362 corrections, 282 answers, 189 keyed answers, 1,615 cuts | 27 of 27 | passed |
| 4 | C | 89 | 157,091 calls | 32 of 32 | passed |
| 6 | R, judged up to its 11th minute | 30 | 22,441 rows, 677 corrections, 113 answers, 491 keyed answers, 3,836 cuts | 27 of 27 | **failed**, and was ended after 18 minutes, before its last reads and C |
| 2201 | C, secured, `missed_change,kill_leader,links`, 60 s | 45, of which 2 `missed_change` | 61,555 calls | not planted | passed |

**Seed 6.** At 137 s the harness killed PostgreSQL and never started it again. `Process.stop` sends SIGCONT after SIGKILL. The server ended just after
`Postgres.send` had found it alive, so reading its children from `/proc` raised `FileNotFoundError`. That race was fixed on 2027-01-10.
The 19 violations are 11 of `does not recover` and 8 of `an error that no fault explains`. Those that were read fit the missing server. Two reads through a pin
got `below_horizon`, after the time at which the harness releases all pins. The keyed table, which failed here at e5eb667c, resumed in all five lulls, within 36 s.

**A query waits too long for a dead PostgreSQL.** In that run, one `fedcat sql` on `r.keep` had not ended after 400 s. Other queries failed after 63 to 188 s, and
[the guide](../../docs/real-stores.md) says that a call waits a minute or two. The same query, sent by hand to that cluster, had not ended after 245 s.
In its stack, four readers of cached files waited for the lock of `KnownCorrections.between`, whose holder waited for a connection.
`SignedFiles.tryTo` drops each failure, so the likely cause is one full wait for each cached file, in turn. It has no test, and was not tried on another cluster.

## The promises since e5eb667c

`docs/promises.md` promises nothing less. 9.10 now also covers a table's name and row counts, departed sources, keys and grants, and the page points to the guides' promises.
The guides add format level 17's protection of request ids, signatures for a new voter, an ingest that finishes under SIGTERM, and more deletes that apply when a table is keyed again.

They also state new limits: a purge can be `stuck` under a deferrable key, authorities must sign with ECDSA or RSA, and very large rows need more heap.
`docs/known-issues.md` has five more exceptions. The README's known issues still have lost data and wrong answers. Among them, P76 (`suspects/63`) and P115 for keyed tables (`keyed/49`) remain broken.

## Not checked

- The new promises above, except that seed 2201 has voters that miss a change. The checker is the same as at e5eb667c.
- All that the check at e5eb667c left out, such as Debezium, purges, attached tables, restores and upgrades. Its staged trials were not repeated.
- Seed 6's last reads and its C. It also had other faults than at e5eb667c, where it ran for 90 s with a chosen list.
