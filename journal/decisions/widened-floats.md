# A float that is widened while its rows are in the log

Date: 2027-01-05. Area: queries. Status: decided.

> **Question.** How does a row keep its value, wherever it is, when its column goes from float to double?
> **Choice.** The log's field records each lane's `end` at the widening. Readers round the records below it to floats first.
> **Deciding fact.** Files hold only the float, so the float is the only value that every store can agree on.
> **Status.** Built. Tested on the three local stores, through all three engines, and by the row-by-row model of the catalog.

## The problem

A log keeps what the producer wrote, such as `0.1`. Under a float column that reads as the nearest float, and a hand-off stores that
float. After the widening, the record read as the double 0.1 and its copy as 0.10000000149. An independent review saw
`w = 0.1` match three rows or one, depending on whether a hand-off had come first. We had known this, and had listed it as a limit.

## Options

Only the last was built. The others were reasoned about.

| Option | Verdict |
|---|---|
| Widen every float through its shortest decimal, so that 0.1 stays 0.1 | DuckDB, Spark, Trino and every Iceberg reader cast the floats of files themselves. A record with twelve digits would still differ from its copy |
| Refuse the widening until the log is empty | A log with a live producer is never empty |
| Round the log's values to floats for ever | The widening would then gain nothing |
| Add links to the chain of marks of added columns | The chain relies on later columns having later marks. Columns are widened in any order |
| Keep the mark in the log's field | Chosen. History, deltas and snapshots carry fields already, and a field without a mark takes the same bytes as before |

## The details

- The rounding is in `Projection.fit`, through which movers and all three engines read a log, in JSON or in Avro.
- A number too large for a float could never be read or moved as one. It reads as a double, so widening still mends such a record.
- Int to long and decimal precision need no mark. Under the narrow type a value is either exact or an error.
- A mark is a number for each lane and widened column, and the next alter removes the marks that the log has passed. Columns do not share
  marks, so a log may hold 262,144 such numbers, and a further widening is refused until older records have left.

## What it does not cover

A float column can be remapped onto a field of doubles in a row store or in files. Widening it then shows that field's digits, as
another remap would.
