# A cut names its dead origins

Date: 2027-01-08. Area: changing rows. Status: in use. A scan with 1% of its rows dead misses its target.

A row could be corrected only while it was in the row store. A privacy request, tried as a new user would, removed 50 of 595 rows.

Every row already has an origin that moves keep. So a cut names a set of dead origins, and a table is what its sources show, less those. A delete kills
an origin, and an update also adds a row. Movers then never conflict with an edit, wherever the row is. [The guide](../../docs/changing-rows.md) has the result.

## What changed from the first design

| First design | Built | Why |
|---|---|---|
| An edit keeps the first N dead files | It names those that it absorbs | A screening publisher's file, added meanwhile, then stays listed. It needs no table-wide claim. The rule is in, and nothing uses it yet. |
| Movers and the renderer drop dead rows, and the cache's index counts edits | Only the folder drops them | Hand-offs now copy column chunks without decoding. A cached file is masked like any other, so it serves every cut, and neither needed a change. |
| Every correction takes the edit claim | The catalog refuses one while another holds that claim. A corrector takes it after its first refusal | A table without edits pays no commit for it. |
| A log never returns under a used name | It may, if it is the same log and no lane was truncated | Its deaths are then still right. |
| Dead files have a directory | They lie among the metadata | Collection, kept files and relocation then cover them as they are. |
| JSqlParser splits a statement | 150 lines find the clauses outside brackets, and DuckDB parses their text | A second parser must accept DuckDB's whole dialect. It was not tried. |
| `--skip-attached` | `AND "origin-source" IS NOT NULL` | The view with origins was there anyway. |
| A statement fails after 30 s under the claim | It has no limit of its own | A long one that is overtaken could never succeed. Corrections wait for it, and fail after their minute. |

Origins are columns of a second view, `"table$origins"`. As columns of the table's own view they would have changed `SELECT *`, `DISTINCT` and `EXCEPT` in a statement's subqueries.

## Figures

`EditsMeasurement`: 100 million rows of four columns with random keys, in 25 local files, on 4 cores of a machine with a load of 40 to 60. It was run twice. No quiet machine was free.

| Work | Wall time | Processor time |
|---|--:|--:|
| Delete one row by key, in a running process, after its first (12 runs) | 0.26 to 1.09 s; under 0.52 s in the quieter run | 0.7 to 1.9 s |
| Its first | 0.99 and 2.2 s | 2.2 and 2.9 s |
| The same as a whole `fedcat sql` command, with C1 only and no archive of classes (3 runs) | 2.9 to 3.6 s | |
| Delete 1%, a million rows | 1.5 and 2.6 s | 4.2 and 4.6 s |

The target is 1 s on 8 cores. Random keys rule out no file, so the roofline is reading the key column: 800 MB, about 0.7 s of processor time. A new process misses it, by starting a JVM and DuckDB.

Processor time of a scan, in seconds, over 6 warm runs of the first two columns and 4 of the third:

| Query | None dead | 1% dead, masks in DuckDB | 1% dead, rows through Java |
|---|--:|--:|--:|
| count and sum by a text | 1.07 to 1.15 | 3.4 to 4.2 | 22.5 to 27.4 |
| four aggregates of all columns | 2.1 to 2.5 | 4.6 to 5.5 | 28 to 33 |

**That is 2.1 to 3.7 times as long, against a target of 1.3.** The first scan in a process also reads the files' origins, for 5 s more. A file without a dead row passes no test, and a table without edits reads nothing new; that was not timed against the earlier code.

The budget is 3 ns a row for the first query. Filters on 40 million rows, whose plain grouping took 9 to 12 ns a row:

| Filter on `file_row_number` | Nanoseconds a row added |
|---|--:|
| `& 127 <> 0`, the cheapest that drops rows | 3 |
| `get_bit` on a constant | 120 to 160 |
| an element of a constant list of words | 5,500 |
| an anti join with the dead rows | 22 to 26 |
| a Java function that writes each result | 37 to 41 |
| one that writes only the dead rows' (chosen; from the table above) | 24 |

So even a free mask would use up the budget, and no filter reaches the target in DuckDB. What could: a local copy without the dead rows, or rewriting a file sooner than at a fifth. A mask costs the same for one dead row
as for many, so an earlier rewrite would repay itself after some scans. Neither is built. `fedcat purge` rewrites on request.

The plugins first read a masked file through Java, whole, in one task. They now decode it themselves and select its live rows. That was tested, and not timed.

## Wrong guesses

- I took a function's result to start as not null, and wrote nulls for the dead rows. It measured 10 ns a row, because it passed no row at all. The driver starts every result as null. I had not checked that trial's answers.
- The first purge reported success with two rows left in the cache, since it listed a directory above the files and the listing is shallow. A test that reads the Parquet itself showed it.
- Cached files go only after a grace and a later commit, so a purge of an idle table waited for ever. It now deletes them itself, once no retained cut has those rows in a log or row store.

## `fedcat changes`

A cursor holds the lanes' ends, and later rows are those with origins beyond them. It also holds the lowest token that could still write a file, so earlier files are not opened.
A correction in place keeps its origin, so it cannot be listed. The command stops on any, even of a row that it has not printed. It does not notice a salvage that only gives rows up or takes them back to older values.

## The simulation

Its step edits through `Editor`, as a statement does, but finds rows by key, since DuckDB's threads cannot take turns. `StatementsIT` compares the SQL with a table of DuckDB's own.
The four planted bugs failed at the seeds 3, 10, 10 and 40. The file store does not go back in a history with edits, because the model cannot follow rows that return.
