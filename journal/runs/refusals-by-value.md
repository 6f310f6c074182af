# Refusals by value, for four wrong answers

Date: 2027-01-09. Area: queries. Status: past.

Four wrong answers had no fix left but a refusal: engines/15, engines/17, engines/52 and outside/70. [A patch](data/unmerged/refusals-by-value.patch) on cdba5651 builds those.
The front reads the table, and refuses PyIceberg if it has a null, and Flink if it has a time or a character from U+E000 on. SQL compares the keys of an attached table with the other sources before each query, within their bounds.

These are single runs of the real programs, with PyIceberg 0.11.1 and Flink 2.1.1, on four shared cores. Each table but the last has one to three rows.

| Query | Without the patch | With it |
|---|---|---|
| PyIceberg, `n NOT IN (5, 6)`, with a null in `n` | wrong | refused |
| PyIceberg, `id = 2` or no filter, on that table | right | **refused** |
| Flink, `s > 'Ａ'`, with an emoji in `s` | wrong | refused |
| Flink, `count(*)` or `s = 'a'`, on that table | right | **refused** |
| Flink, `opens = TIME '01:02:03.5'` | wrong | refused |
| Flink, `opens = TIME '01:02:03'` | right | **refused** |
| SQL, after a row of the lake has also reached the log | twice | refused |
| SQL, after a later event with a key that the lake has | right | **refused** |
| SQL, a `DELETE` of that event | right | **refused** |
| SQL, `count(*)` or `LIMIT 1`, on 20 million attached rows with random keys and one in the log | 2.0 s | 6 s |
| The front's load of that table, which has no such value | 0.3 s | 23 s |

**Why it was not kept.** Each refusal ends its wrong answer, and with it every sound query of an ordinary table. The front sees neither the filter nor its constant, so no narrower refusal exists there.
Notes in the footers could make the front's test quick for new files, but would refuse the same queries.

SQL could compare whole rows, and so spare the later event. But each query would still read all keys of the lake, and one repeated event would close the table to all readers.
To leave the double out is no answer either. Keys need not be unique, so an equal event that is meant gives the very same bytes in the log and the lake, and must show twice.
