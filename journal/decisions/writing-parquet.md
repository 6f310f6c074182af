# From the log to Parquet

Date: 2027-01-04. Area: queries. Status: decided.

## The problem

Movers must turn 400,000 JSON records a second into Parquet with field ids, on a few cores. Queries must read the same records
in exactly the same way, or a hand-off would change a row.

## Choices

**One reader, in Java.** DuckDB could read the JSON itself, but Spark and Trino would then need a second reader, and every
difference between the two would be a wrong answer. Rows are plain objects, not column batches. That is simpler,
and a profile showed the time going elsewhere.

**DuckDB writes the files.** Iceberg's own writer needs Hadoop, and 90 MB of jars in place of 15 (earlier research). DuckDB is
there for `fedcat sql` anyway. It also compacts without a row passing through Java.

We measured one thread moving 1.6 million records of 146 bytes and seven columns. The figures are microseconds of CPU for each
record, as the range of the runs. The machine was very busy, so they are high and noisy.

| | Reading alone | Reading and writing | Peak memory |
|---|---|---|---|
| DuckDB's appender, the JDK's timestamp parser | 1.9 to 2.4 | 4.3 to 5.4 | 330 to 380 MB |
| A table function (3fe5d1f), the same parser | 2.0 to 3.1 | 3.8 to 5.0 | 310 to 380 MB |
| **The appender, ITU's parser** | 0.9 to 1.2 | 3.2 to 3.3 | 340 MB |

So 400,000 records a second take about 1.3 cores. Compaction adds 1.0 to 1.2 microseconds each time that it rewrites a row.

The table function was a little faster, and needs no buffer. But it runs the reader inside a native callback, loses the type of
what the reader throws, and leaves an entry in a registry that the whole process shares. We kept the appender.

The surprise was the one timestamp in each record. The JDK's parser took as long as all the rest of reading it. On 400,000
mutated timestamps, ITU never gave another value and never accepted one that the JDK refused. In the cases that we looked at, it
refused only a decimal point with no digit after it.

## Checks

`EveryType` has the values that a store is most likely to change, such as NaN, -0.0, the year 1 and a string with a zero byte.
All three stores must give them back unchanged. Once, outside the build, we read those rows from a folded snapshot with
Iceberg's own reader (`iceberg-data` 1.12.0 on Hadoop's file system), and no value differed. The build checks only Iceberg's planning,
to keep Hadoop out of it.

## What we got wrong

We trusted a manifest that could be read. Avro reads one that was cut short as a shorter list, with no error. Scans compared the
rows with the catalog's count, but the collector has no count, and would have deleted the files that were no longer listed. A
test confirmed it. A hand-off's manifest now has its count in its name.
