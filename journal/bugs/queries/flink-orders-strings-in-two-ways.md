# Flink orders strings in two ways

Date: 2027-01-07. Area: queries. Status: a limit. Ids: N194, engines/17.

N194. Found by an independent test of the clients. The fault is Flink's, and fedcat is unchanged.

**How it showed.** Through the front, Flink lost an emoji under `s > 'Ａ'` (U+FF21). These are the answers for the rows `a`, `Ａ`, `Ｂ` and `😀`, with Flink 2.1.1 and Iceberg 1.12.0.

| | `s > 'Ａ'` | `s < '😀'` |
|---|---|---|
| `fedcat sql` | Ｂ 😀 | a Ａ Ｂ |
| Flink through the front, with the rows in the log or in the files | Ｂ | a |
| Flink on a plain Iceberg table that it wrote itself | Ｂ | a |
| Flink on its own `VALUES` | Ｂ | a |
| Flink on any of these tables, with `CAST(s AS BYTES)` and the constant's UTF-8 bytes | Ｂ 😀 | a Ａ Ｂ |

**Cause.** Flink's `BinaryStringData.compareTo` compares UTF-8 bytes, unless both sides have been made Java strings. Then it compares UTF-16 units, in which a character above U+FFFF comes before
those from U+E000 to U+FFFF. Called directly, it put `😀` after `Ａ`, and before it once `toString()` had been called. Iceberg's own comparator put it after.
No bound hides the row: the comparison of bytes finds it in the same file, and `SELECT s > 'Ａ'` is true for the row that `WHERE` drops.

**Why nothing changes.** `VALUES` fails with no file or statistic at all, and the front never sees a filter. It could only refuse Flink, [as it does for -0.0](flink-lost-negative-zero.md).
But not knowing the constant, it would have to refuse every table with an emoji or any other character from U+E000 on, and to read every string of the attached files to find them. That [refusal by value](../../runs/refusals-by-value.md) was built, and failed even `count(*)` of such a table.
[The guide](../../../docs/iceberg-rest.md#values-that-flink-gets-wrong) gives the filter that works.

**Other metadata was tried,** through a proxy, on 2027-01-09.

- **`scan.parallelism` as a table property.** Where it differs from the job's, rows are serialized between the scan and the filter, and Flink then compares bytes. In a job of parallelism 2, the answer was right with 1, 3, 4 and 7, and wrong with 2.
  The front does not know the job's, so no value is right for all. It would also shuffle every scan, and fix its parallelism whatever the cluster.
- **`scan-planning-mode=server`.** Flink then sends `s > 'Ａ'` to the front, which could refuse just that. But nothing in the request names the engine, so Spark would be refused the same filter, which it answers rightly.
  The front would also have to plan every scan of every Java client, and send it all the files. Only the request was tried.
