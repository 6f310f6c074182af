# The promise check at 3ab93d18

Date: 2027-01-09. Area: testing. Status: past.

An independent test recorded clients' requests while nodes failed, on four cores of a busy machine. Each run had three voters and a read replica, and was made once.

| Run | Seed | Faults | Amounts | Result |
|---|---|---|---|---|
| `harness/promises`, secured: `missed_change,kill_leader,links` | 2201 | 16 | 40,443 calls, 1,033 saved commits | **Failed**, only on 31: no service for 90 s after its one `missed_change` |
| Unsecured: `missed_change,kill_leader,freeze_leader` | 2202 | 22, of which 2 `missed_change` | 13,220 calls, 497 saved commits | Passed |
| Secured: `quick,replicas,kills` | 2204 | 28 | 33,903 calls, 1,627 saved commits | Passed |
| `harness/rows`, 120 s | 2203 | 27 | 5,085 rows, 516 corrections, 200 answers | Passed, and reported all 13 planted errors |

The failure is the open bug suspects/31: that voter's `peers` did not name the newcomer. That script's control, which updates them, passes.

## Finds

- catalog/31, new with 1b58fec0: a client with a backlog of commits loses its claim if its principal is at `connections_per_principal`. Renewals go only to a second stream, which the node refuses.
- catalog/30, also in 59b5f621: a secured voter does not start if its configuration is a pipe.

## What held by script

- **Checksums.** No node stopped in 9,791 attempted requests, on tables that began with 1 to 4,096 lanes, with snapshots and six kills. They included a rolling upgrade from 59b5f621 to level 16.
- **Ids.** A stranger's renewals and releases of a future pin and claim used up none of the owner's four ids.
- **Parsing.** A flood got `overloaded` 82 times. Its principal's 176 small commits and another's 72 large ones were each answered within 0.35 s.
- **Elections.** Four pauses of 0.4 s cost one election. A frozen leader was then replaced in 0.84 s, against 0.42 s before, and a killed one in 0.23 s.
- **Pools.** Among 12,000 tables, a pool took on eight new ones in 0.4 to 3.1 s, but the first, just after its start, in 8.7 s.

## Not checked

Slow and hung Kafka, PostgreSQL and S3 (641d0c6a), five voters, and faults of the nodes' disks.
