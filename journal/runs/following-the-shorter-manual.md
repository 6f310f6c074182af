# Following the shorter manual as a new user

Date: 2027-01-09. Area: stores. Status: past.

A reader who wrote none of the code followed the README in a fresh clone of 2bf54e31, and the guides with an archive that was built half an hour later and unpacked outside any checkout. No answer was wrong.

| Guide | Result |
|---|---|
| README | The demo passed, and the try by hand worked. The test command was not run. |
| topics | Followed with Protobuf and with Avro: 4,000 records each, with lists, maps, tombstones, an added inner field and 19 bad records, which were mended and ingested. SQL, PyIceberg and Polars matched the producer's own list at four stages. The registry was a stand-in. |
| lake | Followed with a flat and a nested table. PyIceberg appended, deleted, overwrote, added, renamed and widened a column, emptied and refilled. The three readers matched at seven stages, each checked after the owner's change. The REST catalog was a stand-in, and there were no delete files. |
| querying, tables, first-query, ingest, backfill | The shell examples gave the printed answers, first-query on Kafka, PostgreSQL and MinIO. No Java example or inbox. |
| sql-server | JDBC queries, a batch and statements were right with `fedcat-autocommit=always`, and a statement was refused without it. No ADBC or TLS. |
| changing-rows, keyed-tables | The examples matched. `purge` ran without `--wait`, and no Debezium connector ran. |
| upgrading, operating, recovery | Founding, a rolling upgrade from level 11 to 13, replacing a voter, a restore, and the return of a later row. No vouching or real salvage. |
| security, read-replicas, monitoring, workers, iceberg-rest, runbook | Partly: the first example and grants, `add-replica`, `/metrics` and health, a pool and single workers, PyIceberg and Polars, building the archive. |
| spark, stores, cache, admission, cli | Only read. |
| trino, kubernetes | Neither read nor followed. |

## Findings

- security.md had a stray half sentence, and tables.md showed a time in another form than the command prints. Both are mended.
- 50 of the archive's 1,618 relative links lead to files that it lacks, such as tests and the harness's pages. The runbook now says so. Anchors were not checked.
- On a Protobuf topic, a record with an unknown schema id is set aside as `expected Avro under a known schema`. Open.
- `--from-topic` quotes garbage that begins with `FF FE` as UTF-16 text, while the publisher says `expected JSON in UTF-8`. Open.
- `/metrics` lacked the two lag metrics and `fedcat_handoff_overdue_seconds` on a cluster with one empty table and no pool. They were not looked for on a busy one.
