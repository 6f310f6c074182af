# A quarter of an hour of Tidewater at 16e4f065

Date: 2027-01-08. Area: queries. Status: past.

`bench-queries tidewater --seconds 900 --queries 2` ran once, on 32 cores with JDK 17. **It was not quite alone.** A compilation had 16 of the cores from about 225 to 440 s of the window, and tests had two for some minutes.
We attached a flight recorder at about 650 s, and the front logged its only slow exports of the window in those seconds, so the longest waits are probably from that. The report has no series by second to prove it.

```
                                                    SAMPLES MEDIAN MS    P95 MS    P99 MS    MAX MS  TARGET
loadTable                                            900000       1.2      15.9      90.4    5226.4  MISSED: p99 of 50
From an acknowledgement to an answer with the event    1800     341.5     569.4    2276.5    8662.0  MISSED: p99 of 1000
A batch of inserts                                     1800      98.4     242.5     325.4     998.1
A batch of corrections                                  900     133.9     318.7     452.7    1123.3
The oldest event in the log had the age                 900   26941.0   37941.0   39123.0   45662.0
The producers were late by                           540000       1.4       3.0      13.7     293.8  met: p99 of 100
A count                                                 360      26.4      73.6     159.1     688.4  MISSED: median of 53.0, p95 of 53.9
A count, by plain DuckDB                                 25       2.0       2.6       2.8       2.8
The last 30 s                                           360      48.4      84.3     281.3     360.6  met: median of 91.6, p95 of 102.4
The last 30 s, by plain DuckDB                           25      27.7      34.9      46.3      46.3
A group-by                                              360     222.5     413.5    1056.4    1562.9  met: median of 307.3, p95 of 494.1
A group-by, by plain DuckDB                              25     171.5     296.0     354.1     354.1
An old range                                            360      35.5      61.4     189.5     394.7  met: median of 86.9, p95 of 100.2
An old range, by plain DuckDB                            24      24.6      33.5      34.3      34.3
One random key                                          360     116.3     222.0     642.5     771.8  MISSED: median of 177.0, p95 of 210.7
One random key, by plain DuckDB                          24      84.7     107.2     112.8     112.8

Events acknowledged: 400001.3 a second
Corrections saved: 100.0 a second
Events that left the log: 395957.4 a second
Rows that entered the row store: 10000.0 a second
Processor time of Kafka: 2.6 s a million events; memory from 1292 to 1389 MiB
Processor time of MinIO: 2.4 s a million events; memory from 401 to 474 MiB
Processor time of PostgreSQL: 2.2 s a million events; memory from 224 to 176 MiB
Processor time of catalog: 2.1 s a million events; memory from 673 to 846 MiB
Processor time of front: 1.8 s a million events; memory from 1013 to 1655 MiB
Processor time of pool: 5.1 s a million events; memory from 1986 to 3025 MiB
Processor time of sql: 8.8 s a million events; memory from 3532 to 5427 MiB
Processor time of the load: 5.4 s a million events; memory from 3420 to 4280 MiB
Processor time of the pools and the front: 6.9 s a million events  met: at most 8.0
975382 answers were checked, and 0 were wrong.
```

Every earlier window had 20 to 60 s. On this larger table DuckDB itself is slower, so three of the five queries met both targets. Memory was not flat. After 13 minutes the SQL server's temporary files took 6.9 GB, and PostgreSQL 3.4.
The pool's profile and the front's are from 650 to 740 s.
