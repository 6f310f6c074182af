# The clients and connectors at b23ec63d

Date: 2027-01-09. Area: testing. Status: past.

An independent test tried to break the front's copies and refusals, Trino's one cut, the decoding of Avro and Protobuf, the inner fields of attached tables, an INSERT's one cut, and the watch on silent runners and servers.
It ran unchanged programs as separate processes, on a catalog of one node. The schema registry was a stand-in.

## Finds

Each passes with `CONTROL=1`.

| Test | What happens |
|---|---|
| engines/55 | A regression: stock Spark gets another field's statistics for an absent column, and loses rows |
| engines/58 | A regression in the front: an attached timestamp of infinity reads as null. So it does in `fedcat sql` beside a nested column |
| engines/56 | An incomplete fix: a second change of schema gets the first one's copies of cached files |
| outside/64 | Protobuf's editions give 0 for null, and proto2 gives U+FFFD for text that is not UTF-8 |
| engines/57 | One attached map with a repeated key stops other tables in the front, the SQL server and Trino |
| outside/63 | A regression: garbage that begins with the byte 1 stops a partition if the registry has no route for GUIDs |
| statements/55 | An incomplete fix: a runner that freezes as it starts fails later queries, after two minutes |
| engines/63 | A regression: a purge deletes the front's copies of a second file store's live files |
| outside/65 | An Avro record under a map's key with a dot fits no struct |

## What else was run

| Run | Result |
|---|---|
| 30 random tables with attached history, edits and changes of schema: 2,688 filters in PyIceberg, Polars, stock Spark and both plugins | engines/55 and 56. Spark refused the test's `time` constants. Two more tables were refused for a remap to another type |
| 48 filters in stock Trino and the connector, on partitioned attached tables in S3 with other ids, UUIDs, NaNs and deletes, in formats 2 and 3 | As the owner's |
| 390 s of ingests, 118 updates, moves and 7 added columns, with 19 kills or pauses of the front or pool. Answers were checked for counts, sums, freshness and one cut: 834 joins and unions in the Trino connector, 165 in the Spark plugin, 832 scans in Python | All right. Only calls to a killed front failed |
| 24 random histories of an owner's inner fields | The 12 with field ids were right. Of the 12 with `add_files`, 4 differed from the test's model and 4 were refused, all after the owner had renamed or dropped fields |
| 58 pairs of an Avro or Protobuf type and a column | outside/64 and 65, and the leads below |
| 10 faulty replies of a registry, under `set_aside` | No record was set aside, and all showed afterwards |
| 11 forms of INSERT; 4 prepared statements in JDBC, across swapped names and a new table; one in ADBC | Right, or refused |
| 8 freezes, kills and stops of a started runner or the server | A whole result, an error, or a statement in doubt |
| PyIceberg's refusal for -0.0, across corrections, deletes, widenings and attachments; a purge of the copies of one store | As documented |

## Leads

- The 8 histories with `add_files` probably follow PyIceberg's own name mapping and its reuse of ids. They were not compared with the owner's scan.
- By the code, copies of folded files and manifests stay until a purge or a change of schema.
- An Avro map of enums fits no struct, and `big-decimal` no decimal. `--from-topic` proposes `double` for a union of `long` and `double`, which rounds.
- An attached date or timestamp of the year 10000 inside a struct fails `fedcat sql` with a stack trace, and the front with 500. A time of 24:00 fails the front.
- PyIceberg is refused for -0.0 inside a list too.
- Not run: Flink, DuckDB's Iceberg extension, stock Spark 3.5, `--follow`, security, stores of earlier releases, faults of the catalog, and an INSERT in a race with a change of schema.
