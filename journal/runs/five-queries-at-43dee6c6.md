# The five queries at 43dee6c6

Date: 2027-01-08. Area: queries. Status: past.

`bench-queries tidewater --warm-up 22 --seconds 20 --queries 5` on MinIO and 32 cores of their own, at 400,000 events a second. a645135f and 43dee6c6 ran in turn, three times. Each kind has only 20 samples in a run. None of 262,000 answers was wrong.

| p50 / p95 in ms | a645135f | 43dee6c6 | Target, about |
|---|---|---|---|
| A count | 156 / 686, 68 / 242, 346 / 8,572 | 41 / 60, 34 / 40, 39 / 92 | 52 / 52 |
| The last 30 s | 251 / 860, 118 / 293, 474 / 8,517 | 78 / 127, 75 / 99, 84 / 158 | 71 / 77 |
| A group-by | 366 / 718, 124 / 393, 496 / 9,250 | 85 / 183, 79 / 105, 100 / 189 | 86 / 98 |
| An old range | 236 / 1,319, 100 / 151, 513 / 9,036 | 64 / 97, 54 / 70, 67 / 108 | 61 / 69 |
| One key | 316 / 1,130, 96 / 349, 442 / 8,867 | 69 / 116, 67 / 89, 75 / 120 | 83 / 89 |
| Freshness, p99 | 15,394, 2,012, 23,935 | 631, 623, 1,597 | 1,000 |
| `loadTable`, p99 | 174, 77, 6,241 | 39, 32, 84 | 50 |
| The SQL server's processor seconds for a million events | 23.8, 17.7, 24.5 | 9.3, 7.4, 10.1 | |
| Its memory in GiB, from and to | 3.1-3.9, 3.5-4.4, 3.2-4.0 | 2.9-3.9, 3.4-3.6, 3.6-4.4 | flat |
| Seconds that the virtual cores waited for the host | 13, 3, 170 | 4, 3, 61 | |

**The target is missed:** the median is within it in 9 cases of 15, and p95 in 2. The host was contended in the third pair.

Do not read a ratio from this. The producers were late in all of a645135f's runs, and that code had medians of 46 to 109 ms in earlier, longer runs. The difference also includes the row store's segments, so it is not the gain of
[the seals](../decisions/cheap-checks-of-copies.md).
