# A limit under a filter

Date: 2027-01-08. Area: queries. Status: decided.

## The problem

I timed queries that nobody had tuned for, on Tidewater's table with 13 million rows on MinIO. The SQL server had eight cores of a busy host, and the stores two others. Plain DuckDB read one local file of as many generated rows, of the same kind.
These are medians of five, in ms, in a new server. Answers were not checked, and both JDBC clients read only the first column.

| | `SqlServerClient` | JDBC | Plain DuckDB |
|---|--:|--:|--:|
| `LIMIT 10` | 375 | 446 | 19 |
| **A key that is absent, `LIMIT 1`** | **5,400** | **4,971** | 5, since its bounds ruled the key out |
| **One row in 100,000, `LIMIT 10`** | **929** | **946** | 78 |
| The ten newest | 104 | 109 | 47 |
| The ten largest | 91 | 114 | 29 |
| A maximum | 61 | 104 | 1 |
| A distinct count | 156 | 199 | 87 |
| A join with itself | 80 | 130 | 60 |
| 1.4 million rows | 3,651 | 3,284 | 1,901 |

A query with a `LIMIT` and no order read all files through Java, from their store, so that it need not copy and check a whole table for ten rows. Under a filter that may be the whole table, in every query. Many tools add such a limit to everything.

## Options

| Option | Outcome |
|---|---|
| Always copy under a filter | Not built. A filter that most rows pass would fetch 16 GiB for ten of them. |
| Use only the copies that exist | Not built. Such queries alone would never make any. |
| **Read through Java until that has cost as much as the copies** | Chosen. |

Copying this table took 1.7 s, a third of reading it through Java, and the copies serve later queries too. So the process counts the rows that such queries read, by table and columns, for ten minutes. At a sixteenth of the table, a query that has given no row
starts over on the same cut with DuckDB's own scan, and later ones begin with that.

A test shows the switch, but its gain was not timed. A bare `LIMIT` is as slow as it was.

## A table that is larger than the room

Reading the code showed another cliff. Copies were taken in the order of the files, and the least recently used gave way. So one missing file evicted the next that the query needed, and so on through the whole room. A query now first takes the copies that exist.
Files beyond the room still pass through Java, which Tidewater reaches after about 35 minutes with the default of 16 GiB.
