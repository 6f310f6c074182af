# A busy table beside statements and bad records

Date: 2027-01-08. Area: changing rows. Status: in use. `loadTable` and the queries' p95 miss their targets.

With one bad record in a thousand, [Tidewater](../runs/a-killed-pool-and-a-survey.md#tidewater) had a `loadTable` p99 of 111 ms, a freshness of 2.4 s, and queries whose p95 was ten times the usual. It had never run beside statements.
`--statements N` now deletes and updates events by key through the SQL server, and checks every answer and snapshot against the statements that its version had saved.

## What changed

These were found by reading the code. **There is no profile**: the one run that took any had a starved machine. Where the last column is empty, the change was not timed by itself.

| Before | Now | Its own gain |
|---|---|---|
| Each new dead file was matched against every run of every file | Each file keeps its mask, and gets only a cut's new deaths, by binary search | |
| Origins were fetched chunk after chunk, and decoded as batches | They are fetched at once, and decoded directly | 46 to 29 ns a row |
| One thread decoded a file's origins, with their source | Row groups are decoded side by side, and a sole source is taken from the statistics | 29 to 17 ns a row |
| With any dead origin, `count(*)` scanned all files | It subtracts the masks | |
| Each edit or bad record emptied SQL's recent rows of the row store | They are kept with their dead ones | |
| After an `UPDATE`, the front's callers waited for a search of all stores | The snapshot is extended by the edit's manifest | |
| Any correction made a statement run again, under the edit claim | Only one that may have reached its rows does | |
| A masked file took three times as long to scan | [Live copies](live-copies.md) | see there |

The nanoseconds are one thread's processor time for 6 million origins in 256 lanes, once compiled, on a busy machine.

## Figures

One VM with 32 cores ran them one after another, with `--warm-up 35 --seconds 30 --queries 5 --no-yardstick`. The code was ddb79b38 without the publisher's reading ahead, so it lacked the third change above.
The earlier code was not run in turn with it. No request failed, and none of 332,355 answers was wrong.

| | Neither | `--bad-percent 0.1` | The same | `--statements 1` | The same |
|---|--:|--:|--:|--:|--:|
| Its cores waited for the host's, s | 5 | 3 | 3 | 1 | **155** |
| The producers' lateness, p99 ms | 16 | 55 | 41 | 18 | **50,065** |
| `loadTable`, p99 ms (target: 50) | 33 | 65 | 74 | 85 | 168 |
| Freshness, p50; p99 ms (target: 1,000) | 333; 914 | 409; 1,200 | 385; 1,340 | 350; 630 | 1,112; 4,617 |
| A count, p50; p95 ms | 44; 304 | 60; 843 | 55; 943 | 43; 150 | 109; 2,015 |
| The last 30 s | 73; 161 | 95; 1,107 | 105; 746 | 145; 395 | 355; 1,795 |
| A group-by | 93; 174 | 124; 1,024 | 128; 1,284 | 178; 578 | 540; 2,128 |
| An old range | 52; 167 | 63; 235 | 66; 774 | 74; 163 | 164; 1,445 |
| One random key | 75; 228 | 97; 652 | 96; 583 | 87; 171 | 222; 1,464 |
| A `DELETE`; an `UPDATE`, p50 ms | | | | 196; 316 | 755; 982 |
| The SQL server; MinIO, s for a million events | 8.9; 1.6 | 13.1; 3.0 | 12.7; 3.1 | 13.5; 2.6 | 17.1; 2.4 |

With bad records, 600,000 events a second left the log within the window, and 320,000 to 340,000 in the other two sound runs. Their slow seconds came in two bursts about 24 s apart, which fits the hand-offs.

**Three smaller runs with statements collapsed,** on cores that were saturated or shared: all calls waited 30 s for a slot of the SQL server, and many were refused. No answer was wrong. They had no control without statements.
Statements that wait for a table's edit claim do hold slots, so they could keep queries out. They now get at most half, which was not timed.

## What is left

The roofline for bad records is the plain table's figure, since their masks are empty. Yet every reader still fetches each new file's origins to find that out, and the front's callers wait for it. Three ways around that were considered, and none was built:

| Way | Why not |
|---|---|
| Readers pass over screened dead files, and all writers drop those origins | A worker of the last release may still copy such a record, if it fits a later schema. |
| A cached file that lacks as many positions as are dead needs no mask | Tombstones and Kafka's markers leave holes too, so the counts can agree by chance. |
| Each file's footer, or a digest in its name, says which origins it has | It is sound, and would also spare a new process the origins of a large table. It is a new layout, and is the next thing to try. |
