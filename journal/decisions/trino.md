# A connector for Trino

Date: 2027-01-04. Area: queries. Status: decided.

## One cut for a query

Trino asks for one table at a time, twice in a self-join, and builds its plan on the schema that it is given. It never says which
table is the last. We weighed three ways to make those tables one cut.

| Way | Cost |
|---|---|
| Keep the first table's version, and read the others at it | Only a named pin can be read at an old version, so every join would cost the catalog two writes. |
| Take the cut when the scans begin, as [Spark's catalog](spark.md) does | The schema is older than the cut. A query fails if a column is dropped or widened while it is planned. |
| **Take a newer cut of all the tables so far, for each further table** | One cut for each table, and no write. |

We built only the third, as `GrowingCut`. It falls back on the first when the newer cut has another schema for a table that is
already planned, or once a scan has begun. So a schema change costs two writes and fails no query.

Workers get the table as it was planned, once for each task, and take its bounds from the splits. That is sound because a schema's
id also changes with the mappings and the sources. A split is then a few dozen bytes and a path, however wide its table is.

To try the test of one cut, we made scans use the bounds that each table was planned with. It failed, as it should.

## Reading files

As in Spark, the engine's own decoder reads the store's checked bytes, and fields are found by id. We turned off or replaced three of
Trino's habits. These come from reading its source, and we did not time any of them alone.

- It merges small reads and cuts up large ones. Our checksums cover whole column chunks, so a chunk that is read in pieces, in turn
  with other columns, would be fetched and checked once for each piece. `ParquetBytes` reads each chunk whole.
- It guesses that a footer is within the last 48 kB. That would check, and so fetch, a last column that the query may not need.
- Bloom filters hash a value as it was written. We did not want a right answer to depend on how one is asked about an int that has
  since become a long. Statistics and dictionaries still skip row groups.

## Speed

`HistoryScanMeasurement` scans 80 million fresh rows of six columns in 160 files, turn about through our connector and as an
external table of Trino's Hive connector, and compares the answers. There were two workers of two threads, and files came from the
page cache. Other work kept the load of the 32 cores at about 60. These are the medians and ranges of seven runs, in milliseconds,
from the only time that we ran it.

| Query | Through the catalog | Directly | Ratio |
|---|---|---|---|
| group by, two columns | 907 (852 to 1,019) | 913 (786 to 960) | 0.99 |
| every column | 4,881 (4,245 to 5,128) | 4,764 (4,175 to 4,821) | 1.02 |
| a filter that skips no file | 1,526 (1,444 to 1,959) | 1,644 (1,469 to 1,977) | 0.93 |

The target was 1.2. It is met on a local disk, and S3 has not been timed. The profile `hive` fetches that connector, which no test needs.

```sh
./mvnw verify -Dquick -Plong,hive -pl harness/engines -am -Dit.test=HistoryScanMeasurement -Dfailsafe.failIfNoSpecifiedTests=false
```

## Building with two JDKs

JDK 17 cannot read Trino's classes. Earlier research compiled a plugin through Maven's discovery of toolchains, but a module is
chosen before any toolchain is looked for, so it could not be skipped that way. A profile that `JAVA25_HOME` switches on can be.
The source stays Java 17, so the formatter and the static checks are those of every other module.

## What went wrong

The first archive held Trino's own interface and a second HTTP client, and Vert.x's list of versions had given the decoder an older
Guava than it was built with. We found these by listing the archive, before any test ran. We also assumed that a mover writes one
file of any size, and that booleans have ranges. Neither is so, and two tests had to be set up again.
