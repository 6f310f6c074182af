# The front does not refuse a Spark that caches

Date: 2027-01-10. Area: queries. Status: rejected.

## The problem

With Iceberg's default `cache-enabled=true`, stock Spark answers each query from the table that it first loaded. It sends no request for the second, so [no metadata can refresh it](../bugs/queries/stock-engines-keep-faults-of-their-own.md).
That is a wrong answer under default settings. We would refuse such a Spark if that refused no sound query of any stock engine.

## The rule that was tried

A Spark without the cache loads a table again before it scans: 3.5 refreshes, and 4.1 sends `If-None-Match`. So a Java client's first load gets a message in three properties that only Spark parses, and a reload gets the plain reply.
The ETag holds the time, so that fronts need no state. A second load counts only within 20 s, since a caching Spark forgets a table after 30 s and loads it again with the same header.

An earlier trial ran only SQL, which is planned at once. There the rule refused both caching Sparks, and passed both sound ones, Flink and PyIceberg. It also showed that Flink's default is fresh.

## What it refuses

[The probe](../runs/data/a-spark-that-caches/probe.py.txt) puts the rule in a proxy before two fronts, which take requests in turn. As in a notebook, it builds a DataFrame and runs it later. Iceberg is 1.12.0, and each cell is one run.

| Spark | Rule | Run at once | After 25 s | After 310 s |
|---|---|---|---|---|
| 4.1.1, `cache-enabled=false` | none | right | right | right |
| 4.1.1, `cache-enabled=false` | within 20 s | right | **refused** | **refused** |
| 4.1.1, `cache-enabled=false` | with no limit of time | right | right | **refused** |
| 3.5.10, `cache-enabled=false` | any of the three | right | right | right |
| both, caching | either rule | refused | refused | refused |

Our guess was that a longer limit would do. It does not: by Iceberg's defaults, its REST client forgets an ETag after five minutes. The reload before the scan then equals a first load, which is all that a caching Spark ever sends.
The front must give both the same reply, so it refuses both or neither. The refusal would also name a setting that its reader already has.

One refused sound query decides it, so Trino and Polars were not run.

## The choice

The front refuses neither. `fedcat up`, the front's help, the README and the guide give the setting, and it stands under [the limits](../../docs/known-issues.md#faults-of-other-projects). [fedcat's plugin](../../docs/spark.md) needs none.

## Two cuts in one query

With that setting, Spark 3.5 and Flink load a table again for each scan. In the earlier trial a commit came before each load, and `SELECT count(*) FROM t WHERE id > (SELECT max(id) FROM t)` found a row in Spark 3.5, and none in 4.1.
Those requests equal the requests of two queries. One query needs the old cut for its second scan, and a second query needs the new one, so no reply is right for both.
