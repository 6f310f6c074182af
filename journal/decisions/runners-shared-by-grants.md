# Runners shared by grants

Date: 2027-01-10. Area: queries. Status: in use. It replaces [one runner for a credential](one-runner-for-a-credential.md).

**The problem.** A JVM for each credential gave one reader 155 short queries a second, and fifty readers 0.9 between them, on three cores. A count waited 25 s behind slow queries.
With everybody in one runner, 2,000 readers got 180. But one fault in DuckDB that reads memory would then show every table and every credential.

**The rule.** A runner's label is fixed before its first call. A call enters only if its caller may read the whole label, a table only if it lies within it, and no credential enters.

## Which labels

| Option | Outcome |
|---|---|
| The caller's own scopes | Rejected by counting. The benchmark's analysts have hundreds of different sets of grants, and a namespace of one's own makes a set unique |
| Labels that an operator declares | Rejected: it must work without settings |
| One for each namespace | A company in which everybody reads 100 namespaces would need 100 runners in place of one, and more for joins |
| A label that grows with the tables that are read | Rejected by reasoning. Its first few calls decide whom it shuts out for good, when least is known |
| The widest that shuts out no known reader of the call's tables | One grant of a single table, or one rare exception, narrows every later label |
| **The widest that shuts out nobody who lately lacked a runner, and has the same grants for those tables** | Chosen. Those whom the present runners serve do not narrow it. `LabelsTest`: 2,000 analysts with a namespace each need two runners, and 5,000 with chance grants on 12 namespaces fewer than 24 |

The rule sets a floor that no choice can beat. A table that one analyst alone may read needs a runner that nobody else enters, for as long as it is queried.
If N busy namespaces are each granted independently with a chance p, a label of k of them serves k/N × p^(k-1) of the calls. At p = 0.9 that is at most 3.9/N, so it takes N/4 runners, and about N to serve everybody.
So a few dozen sets of readers fit one server, and hundreds do not. Lifting that needs a cheaper unit than a JVM, such as a small native process around DuckDB.

The server guesses a call's tables from its bytes. Sending each call to any runner first would show a private query's text to a shared one, and cost a round trip.
Listings moved into the server's process: they tell of all that a caller may read, so each tool that connects would have started a runner. `information_schema` still does, since it needs an engine.

## Lanes

A query that passes a second takes a slot of the long lane and stays where it is. Moving it out at once would waste that second, and a stalled store would start eight runners together.
It starts over only if the long lane is full, if its result passes 4 MiB, or if it fills a runner that others need. The server keeps its cut, so the repeat needs no pin of its own. Runners are not run under `nice`, which cannot be undone.

**Wrong guesses,** found when the benchmark ran on eight cores that other work had oversubscribed about three times. At 50 queries a second the first version collapsed and did not recover: 12 were answered a second, and it started 26 runners for 6 namespaces.

| Guess | What happened | Now |
|---|---|---|
| A cancelled call can have 2 s to stop | It was waiting for a cold store. Its runner was killed, with everybody's calls, and the next was cold again | 30 s, if others need the runner |
| All calls of a dead runner should repeat alone | Each wanted a runner | Only if the culprit is unknown |
| A second means that a query is long | On a starved machine every query was | Ten times the runner's lower quartile, from 1 to 10 s |
| A full runner needs a twin | Starting it took the cores that the first lacked | Not while it is new or slow |

With those four together, a like run at 40 a second recovered by itself. They were not measured apart.

## Revocation

Rows wait for a check if the last one is older than 0.1 s, and a silent query is checked each second. A check before every batch would cost each short query a third round trip, for nothing that a client could tell apart.

## A short query's processor time

Profile of one runner, at 20 queries a second on those crowded cores, where plain DuckDB took 2.8 ms. The whole server took 37 ms, so the target of 8 ms more than DuckDB is **missed** there.

| Part | ms a query |
|---|--:|
| The query itself | 4.6 |
| The trial plan | 3.4 |
| Reading the log's newest rows | 3.1 |
| Following the tables, which does not grow with the queries | 2.6 |
| Parsing | 2.3 |
| The view | 2.3 |
| DuckDB's other threads | 1.3 |
| The compilers | 1.3 |
| The server's own process, without its compiler | 5.2 |

Most is a dozen small statements of DuckDB, at 0.3 to 0.5 ms each. What was built, with each gain estimated from that profile:

| Change | Gain |
|---|---|
| One thread for up to 250,000 rows. A DuckDB starts with one, and idle ones keep few | Up to 1.3 ms. Sixteen idle DuckDBs no longer hold a thread for each core |
| A text is parsed once, and without a connection or a transaction | 2.3 ms for a repeated text, as in each of JDBC's later calls, and 0.5 otherwise |
| A plain count has no trial plan | 3.4 ms of each count |

Not built: keeping the trial's empty tables between queries, which would end the rule that a query leaves nothing behind, and a cache of trial plans, whose filters depend on `now()`.
Each runner also loads and compiles the same code again. No run was quiet enough to measure these changes by themselves.

## The whole load

One run of `bench-queries analysts --server-cores 0-15 --seconds 30`, with MinIO, on 32 cores whose host was contended: they waited 1,046 s in 213. The build was new, so its first runners had no recorded classes.

| 2,000 analysts with 442 sets of grants | Measured | Target |
|---|--:|--:|
| Answered a second | 146 | 300 |
| p99 | 14 s | 250 ms |
| Processor time a query; in plain DuckDB | 81 ms; 2.0 | 10 |
| Most runners; memory | 41; 13.6 GiB | 12 GiB |
| Wrong answers and refusals | 0 of 22,325 | 0 |

**It is missed.** The backlog of the cold start did not drain in the run's 130 s, and the load shed 14,300 queries that it had no room for. So the storm and the kill were not measured by themselves.
That run was not profiled. The likely cause is that 41 JVMs each compile the same code and follow their own tables. The grants need about half as many; the rest may be early wide labels, twins and ended sessions.
To try next: runners with the first compiler alone, ending a runner whose label others cover, and a follower that rests while its runner's table is seldom read. Three servers against one were not measured.
