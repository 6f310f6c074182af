# Testing the fixes to statements, inputs and the cache

Date: 2027-01-09. Area: testing. Status: past.

An independent test of 9c5d8267, compared with 30b91500.

**Ran.** About 70 statements and 21 prepared ones through JDBC, 9 loads and ingests, and 6 queries and statements that join a local
Parquet file, each on both builds. For 130 s, 22 slow updates and 5 batches of corrections ran beside a pool, ingests, 6 added and
renamed columns, and 40 deletions or damages of cached files. All 24,000 rows then matched a model.

**Found.** inputs/30, inputs/31, inputs/32 and statements/32. Each control passes.

**Now refused, though 30b91500 ran them.** `UPDATE t ... FROM unnest(t.tags)`, `FROM LATERAL`, `DELETE ... USING unnest(t.tags)`,
`DELETE ... WHERE COLUMNS(...)`, and a map for a struct. The errors are DuckDB's own.

**Leads.**

- `Statements.planInsert` takes its target, its names and its rows from three cuts, and `LaterSchema` now lets it commit across renames.
  So `INSERT INTO t (id, weight) SELECT id + 10, weight FROM t` may fill another column if two renames replace `weight` meanwhile.
  `INSERT ... BY NAME FROM s` may shift its values if `s` loses and gains a column. This is from reading the code: the proxy that was to
  time the change never fired, so the runs show nothing either way.
- `SET tags = coalesce(tags, '["a\nb"]')` stores `anb`, and so does that text in a `UNION ALL` with a list. DuckDB casts it inside the expression.
- A JSON `null`, as from `j->'tags'`, is refused for a nested column.

**Not tried.** Killed and repeated loads and ingests, notes and caches of 30b91500, `--copies` and `--again`, links, Spark's legacy dates,
silent runners and servers, ADBC, secured servers, and the cache's omissions and forged files.
