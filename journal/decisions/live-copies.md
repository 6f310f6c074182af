# SQL scans masked files through local copies

Date: 2027-01-08. Area: changing rows. Status: in use. A file's first scan still misses the target.

A scan with 1% of its rows dead took [2.1 to 3.7 times as long](dead-origins.md) as a clean one. The target is 1.3.

## The roofline

DuckDB groups a row in 11 to 14 ns, so the budget is 4 ns. A filter that costs nothing to decide, `file_row_number & 127 <> 0`, already takes 1.35 times as long, since
each vector must be sliced. Only a file without the dead rows can do better. DuckDB has a filter for deletes, but only an extension in C++ can set it.

## Options

All are processor time on 40 million rows of four columns in local files, as a multiple of the clean scan. The first query counts and sums by a text, and the second has four aggregates of all columns.
Rows marked † are trials in plain DuckDB on a busy machine, and the others are `EditsMeasurement` on 8 quiet cores, which checks each answer.

| Way | First | Second |
|---|--:|--:|
| A Java function that reads each row's number (before) | 3.96 | 2.76 |
| One that works on the vectors' memory, and visits only the dead rows (2beb99f9) | 3.58 | 2.52 |
| `get_bit` on a constant of 5 MB † | 16 | 10 |
| The same from a subquery † | 40 | |
| `get_bit` on a constant of 16 bytes, as a bound † | 2.1 | |
| A column of booleans in the file † | 1.3 to 1.4 | 1.3 to 1.4 |
| **A local copy with such a column,** and 14% dead | 1.42 | 1.23 |
| **A local copy without the dead rows** | 0.8 | 0.7 |

## The choice

Both copies are one kind of file, a `LiveCopy`. It has only a query's columns, and eight **slots**: uncompressed columns of bits, which are written in place.

1. A file's first scan uses the function. A selective query stays with that, since the function sees only the rows that pass its filters.
2. The second scan copies the column chunks, without decoding them, and marks the dead rows in a slot.
3. A cut with more deaths takes a free slot, for one bit a row. This is what serves keyed tables, where every file has new deaths in every cut.
4. After eight scans without a new death, a copy without the dead rows is made in the background. It decodes only the row groups that have one.

An older cut that shows a dropped row, a ninth cut at once, an attached file and a file of an earlier writer go through the function. Copies share the room of the local copies of remote files.
Each query checks a copy's footer, page headers and slot, and Zstandard checks the pages.

An earlier rewrite by the folder would serve other engines too, but it writes a hundred rows for each dead one, and cannot keep up with a keyed table. It was not built.

## Scan after scan

One run of the final code, on 8 cores of a quiet VM. Each figure is processor time as a multiple of the clean scan just before it. The third query has a filter that passes a tenth of the rows.

| Scan, with 1% scattered dead | First query | Second | Third |
|---|--:|--:|--:|
| 1st. The first query's also reads the files' origins | 7.0 | 2.7 | 6.2 |
| 2nd, which copies | 2.2 | 1.7 | 1.8 |
| 3rd to 8th, with a slot | 1.3 to 1.4 | 1.2 to 1.3 | 1.1 to 1.7 |
| 9th to 12th, beside the making of the next copy | 1.2 to 2.9 | 1.0 to 2.4 | 1.2 to 2.5 |
| 15th to 24th | 1.0 to 1.1 | 0.9 to 1.1 | 1.0 to 1.1 |
| After a seventh more has died: the 1st; the 3rd to 7th; the last ten | 7.7; 1.3 to 1.5; 0.9 | 1.5; 1.1 to 1.3; 0.9 | 2.6; 1.3 to 1.6; 1.0 |

So the target is reached once rows have stopped dying. While they keep dying it is about met for a heavy query, and missed by a tenth or two for a light one. A real keyed table was not timed.

With 1% dead in blocks of 10,000 rows, one run gave 6.1, 2.2 and 6.6 for the first scans, medians of 1.33, 1.12 and 1.25 for the third to seventh, and 0.91, 1.02 and 1.00 for the last five.

## Wrong guesses

- I blamed the driver's accessors for the function's 35 ns a row, and going around them gained a tenth. The rest is for each call: the driver attaches DuckDB's thread to the JVM for every vector, and detaches it again.
  That is read from its source (`holders.cpp`), and fits the 60 µs a vector that are left. Its bindings have no way to lend DuckDB a Java thread.
- I expected `get_bit` to be quick once it was not pushed into the scan. Its cost grows with the constant's size for each vector, pushed or not.
- The first copy dropped its rows at once, in the background. Four or five scans then ran slowly until it was ready.
