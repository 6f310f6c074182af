# A day of hand-offs, without the pauses

Date: 2027-01-08. Area: workers. Status: measured.

Does any round grow dearer with a table's age? `SpedUpDayMeasurement` sends rows from a local log through four lanes of PostgreSQL into local files, with 3 s of retention.
Each round ingests, moves, corrects 100 rows, renders, chooses a cut's cover, folds and collects. These are single runs on two cores of a machine whose load went from 100 to 240, so trust only trends.
Figures are median milliseconds in each tenth of a run. The first tenth includes compiling. Each run's final count of rows was right.

## Rows leave: 2,880 rounds of 1,000, as many as a day has

```
Median ms of [ingest, into rows, correct, render, cover, to files, fold, collect]
    38.0    82.6    74.3     9.2     3.8   101.1   173.2   176.4   after 288000 rows
    30.3    65.1    58.0     6.8     3.1    85.1   148.7   152.5   after 576000 rows
    34.9    72.0    62.9     8.3     2.9    87.5   159.5   177.0   after 864000 rows
    28.7    63.2    55.9     7.1     2.9    81.3   142.1   160.3   after 1152000 rows
    30.6    65.1    55.6     7.2     2.8    84.8   151.8   188.1   after 1440000 rows
    29.0    63.7    54.5     6.4     2.7    81.5   148.6   154.1   after 1728000 rows
    26.2    58.9    51.1     5.5     2.9    79.0   142.0   141.1   after 2016000 rows
    24.9    56.8    48.0     5.2     2.7    77.9   135.1   139.1   after 2304000 rows
    26.8    60.5    52.4     6.0     2.8    80.2   148.0   145.7   after 2592000 rows
    29.0    65.4    55.8     6.7     2.5    79.8   153.9   152.1   after 2880000 rows
```

## Rows leave: 720 rounds of 20,000, each with a part that is made and dropped

```
Median ms of [ingest, into rows, correct, render, cover, to files, fold, collect]
   161.7   341.1   179.7    23.2     8.1   297.8   330.6   551.2   after 1440000 rows
   106.8   221.2   128.3    18.2     5.2   221.0   228.8   351.9   after 2880000 rows
    78.4   182.4    91.6    14.0     3.3   169.6   183.5   266.7   after 4320000 rows
    96.1   198.5   114.3    14.8     3.8   187.7   210.4   294.4   after 5760000 rows
   102.3   219.4   114.7    15.4     3.7   187.0   210.4   325.4   after 7200000 rows
    76.8   177.6    82.2     9.6     3.5   177.4   191.5   271.0   after 8640000 rows
    87.2   203.8   106.5    13.6     3.2   197.1   200.7   269.3   after 10080000 rows
    94.8   184.5   101.7    13.0     3.7   176.2   193.5   275.6   after 11520000 rows
    76.5   160.4   105.4     8.9     2.9   169.0   160.3   202.8   after 12960000 rows
    66.0   143.1    76.4     8.6     2.8   156.8   161.6   179.1   after 14400000 rows
```

## Rows stay: 400 rounds of 20,000

```
Median ms of [ingest, into rows, correct, render, cover, collect]
   159.7   531.9   256.7    31.9    10.2   342.6   after 800000 rows
   131.2   396.3   159.9    18.7     8.1   463.5   after 1600000 rows
   102.1   363.0   143.3    14.4     6.7   508.4   after 2400000 rows
   109.0   398.8   144.3    16.9     6.3   529.7   after 3200000 rows
    93.0   326.6   119.1    14.2     4.3   435.3   after 4000000 rows
    86.9   380.0   120.7    11.1     3.7   483.6   after 4800000 rows
    78.5   340.4   114.4    14.8     3.6   485.4   after 5600000 rows
   100.5   359.6   121.7    16.9     3.6   551.3   after 6400000 rows
    93.5   356.7   125.9    16.0     3.4   485.3   after 7200000 rows
    89.9   391.8   129.2    18.1     3.3   518.0   after 8000000 rows
```

The one lane in use has its 32 parts within the first tenth. The survey reaches its limit of a million rows of each lane in the second.

## What does grow

Both runs have at most a hundred cached files. With made-up entries, processor time was in proportion to the files that a cut shows.

| Files | Choosing a cover, ms | Planning a round, ms |
|---|--:|--:|
| 448 of a row store: an hour at 10,000 rows a second | 1.0 | 0.3 |
| 2,720: six hours | 8.2 | 3.2 |
| 10,800: a day | 31 | 6.9 |
| 150 of a log with 256 lanes that moves into a row store: 37 s at 400,000 | 13 | 6.1 |
| 590: 147 s | 29 | 20 |

So a row store that keeps a day at that rate makes each new cut dearer, and a front lists all those files in each snapshot, which was not timed. Now that corrections copy no file, its files could be ten times as large.
A hand-off would then cut through them, so the part that has left would have to be masked too. That was not built.
