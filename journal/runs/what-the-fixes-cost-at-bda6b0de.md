# What the fixes cost at bda6b0de

Date: 2027-01-09. Area: checks. Status: done.

59b5f621 and bda6b0de ran in turn, three times each, on 32 cores. The commands were those of [the last comparison](what-the-fixes-cost-at-b7f3da4d.md).
The host withheld 42, 13 and 61 core seconds from the old build's runs of queries, and 6, 8 and 6 from the new one's. That favours the new one.

| | 59b5f621 | bda6b0de |
|---|---|---|
| A cut, p99, ms | 2.4, 2.8, 2.1 | 2.4, 6.2, 2.4 |
| A commit, p99, ms | 14, 14, 10 | 12, 23, 10 |
| Lag of publishes, p99, ms | 14, 14, 10 | 10, 23, 9 |
| The nodes' cores | 5.0, 5.2, 5.1 | 5.1, 5.1, 5.1 |
| `loadTable`, p99, ms | 136, 63, 90 | 76, 56, 62 |
| From an acknowledgement to an answer, p50, ms | 710, 482, 609 | 506, 529, 497 |
| A count, p50, ms | 141, 72, 133 | 96, 106, 74 |
| A group-by, p50, ms | 431, 278, 354 | 321, 318, 275 |
| An `UPDATE` by key, p50, ms | 1,434, 803, 1,183 | 910, 735, 927 |
| The pool's processor time for a million events, s | 7.6, 9.0, 9.6 | 9.3, 8.6, 9.0 |

No answer was wrong. No hand-off fell in the new build's first window. The checksums of attached files were not timed by themselves.
