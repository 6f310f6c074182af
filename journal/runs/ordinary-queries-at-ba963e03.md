# Ordinary queries, stalls and restarts at ba963e03

Date: 2027-01-08. Area: queries. Status: open.

## Queries that nobody had tuned for

One run of `harness/sql-speed/run 6000000` on 8 cores of a busy host, with a new server and local files. Each figure is a median in ms. No answer differed from DuckDB's, which is also the roofline.

| Query | Plain DuckDB | `SqlServerClient` | JDBC |
|---|--:|--:|--:|
| `SELECT 1` | 0.3 | 25 | 55 |
| A small table | 1 | 36 | 82 |
| Small tables, joined in 41 sets | 4 | 69 | 137 |
| A key | 14 | 46 | 78 |
| `IN` of 1,000 keys; of 10,000 | 17; 189 | 95; 584 | 163; 761 |
| A join with a small table; a selective join | 32; 28 | 62; 55 | 98; 91 |
| **A large join,** grouped by a struct's field | 50 | 342 | 327 |
| The newest ten; the dearest ten | 40; 47 | 73; 88 | 112; 122 |
| The least and the greatest | 1 | 32 | 67 |
| Distinct values; a search of text | 45; 53 | 71; 81 | 104; 110 |
| A nested field; unnesting | 2; 25 | 27; 65 | 66; 96 |
| A result of 20,000 rows; of a million | 50; 1,084 | 94; 1,775 | 106; 1,626 |

Most cost DuckDB's time and 30 ms, and JDBC's further calls 35 more.

**DuckDB takes the files of every table for one row.** Version 2.0 ignores the `explicit_cardinality` that we give it, so the large join built its hash table from the larger table.
Commit b89e9455 has the Java table function announce the rows instead. In three alternations, a join with two `VALUES` then took 47 to 60 ms of processor time, against 547 to 732. Eight other queries changed little, and one by key rose from 40-57 to 50-62 ms.
**The wrong guess was that this explains the large join.** With its sides the right way round, it still took 292 ms against DuckDB's 72, mostly inside the join. Plain DuckDB probably indexes an array by the key, for which it needs bounds that our scans do not give.

## Stalls

In 15 minutes of Tidewater, none of 1,800 queries took over 504 ms. Freshness reached 3.7 s once, in a run in which publishing stalled for 4.5 s.

A query does wait whenever it needs a runner that has not served yet. On a local table and a busy machine, a count took 2.1 s as a server's first query, 0.8 s as the first beside an unread large result, and otherwise 40 to 90 ms.
The one stall of 6 s in [an earlier run](../decisions/warm-queries.md#the-whole-scenario) held up the front too, so its cause was probably the store or the host. It was not seen again.

## `fedcat sql 'SELECT 1'` on a warm server

Three alternations on a busy machine, with a catalog named too. The first row ran from a checkout, whose launcher also sums its sources, and the others did not.

| Code | Seconds |
|---|--:|
| ba963e03 | 2.8, 2.1, 1.8 |
| 5c576faf: the client ends its thread, for which a JVM's exit waits 300 ms | 1.3, 1.6, 2.9 |
| 2f268921: the record of classes comes from whole queries, and not from a failure to connect | 1.1, 1.1, 2.0 |
| The same with only the quick compiler | 1.1, 1.0, 1.7 |

On a quiet machine, 437e99d8, which has both changes, took medians of 1.1 and 1.4 s. So 1 s is still missed. What is left is the start of 6,700 classes, spread over picocli, Logback, Netty, Vert.x, Jackson and gRPC.

## Faults, at 437e99d8

Single runs on 32 cores, at 400,000 events a second. The server's record of classes was there after each. On 8 overloaded cores, it had not been finished 45 s after the first query, and a kill then lost it.

| Run | Result | Target |
|---|---|---|
| `--fault kill-sql` | new events hidden for 5.1 s. The first query took 2.0: 0.7 for the cache's index, 0.4 to 0.6 for its files | 3 s: missed |
| `--fault freeze-sql --sql-servers 2` | 3.1 s. The second server's first query took 1.3 to 1.6, of which 1.0 for the index | 3 s: missed |
| `--clients 8`, on a starved host with producers 38 s late | void under the events, at 32 a second. At rest, 107 against DuckDB's 112 | 80% at rest: reached |

That commit connects again at once, and reads manifests while it waits for the index. Neither showed a gain: a restart's two JVMs start one after the other, and take 3 s by themselves.

**None of these changes for speed is in use.** The commits that this entry names hold them, with a quicker printing of CSV (3cfca734) that was not timed.
