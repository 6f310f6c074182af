# Seven minutes of Tidewater at e5eb667c

Date: 2027-01-09. Area: queries. Status: past. Ids: K38, K40.

Does memory level off at 400,000 events a second, and does the stall of 6 s return? 30b91500 and e5eb667c ran in turn, three times each, alone on 32 cores:
`bench-queries tidewater --minio ... --warm-up 30 --seconds 400 --queries 2 --no-yardstick --seed 1`. None of 2.6 million answers was wrong.

Resident memory of e5eb667c in MiB, by the minute since the command began:

| Process | Run | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| The pool | 1 | 2,593 | 2,699 | 2,372 | 2,738 | 2,253 | 2,544 | 2,877 |
| | 2 | 2,498 | 2,967 | 2,192 | 2,384 | 3,165 | 3,140 | 3,640 |
| | 3 | 1,560 | 2,335 | 2,615 | 2,864 | 2,447 | 2,848 | 2,698 |
| The front | 1 | 510 | 1,294 | 1,394 | 1,540 | 1,608 | 1,658 | 1,713 |
| | 2 | 1,622 | 1,711 | 1,993 | 2,021 | 2,051 | 2,073 | 2,080 |
| | 3 | 1,373 | 1,702 | 1,927 | 1,968 | 1,979 | 1,996 | 2,002 |
| The SQL server | 1 | 298 | 300 | 305 | 311 | 321 | 321 | 323 |
| | 2 | 270 | 282 | 287 | 286 | 309 | 311 | 312 |
| | 3 | 284 | 287 | 289 | 293 | 305 | 306 | 305 |
| Its runners | 1 | 1,190 | 1,230 | 1,112 | 1,406 | 1,354 | 1,412 | 1,169 |
| | 2 | 1,113 | 1,310 | 1,241 | 1,475 | 1,264 | 1,253 | 1,271 |
| | 3 | 1,161 | 1,446 | 1,346 | 1,474 | 1,407 | 1,476 | 1,467 |

- The SQL server [had reached 676 MiB by the sixth minute](a-quarter-of-an-hour-at-ba963e03.md), so its fix holds. Its runners show no trend after the second minute, and the front approaches its heap of 2 GiB.
- The pool swings by a gigabyte within a minute: the second run ended at 2,491 MiB, just after its 3,640. That hides any slow trend. At 30b91500 it lay between 1,559 and 2,827.
- No `loadTable` took over 240 ms, and no event over 1.3 s to show. The stall did not return in these 40 minutes.

| | 30b91500 | e5eb667c |
|---|---|---|
| `loadTable`, p99, ms | 41, 39, 38 | 52, 37, 42 |
| From an acknowledgement to an answer, p99, ms | 660, 555, 570 | 773, 655, 606 |
| A count, p50, ms | 29, 29, 30 | 43, 38, 43 |
| A group-by, p50, ms | 181, 198, 194 | 243, 209, 209 |
| One key, p50, ms | 112, 116, 117 | 136, 122, 129 |
| Processor time of the pool for a million events, s | 5.2, 4.9, 4.7 | 7.0, 6.7, 6.9 |
