# A quarter of an hour of Tidewater at ba963e03

Date: 2027-01-08. Area: queries. Status: every latency target was met. Memory rose, and then levelled off.

`bin/fedcat bench-queries tidewater --minio ... --seconds 900 --queries 2` ran once, alone on a virtual machine of 32 cores, with JDK 17, default settings and no profiler.
[The run before](a-quarter-of-an-hour-at-16e4f065.md) had missed, with 90 ms and 2.3 s.

```
400000 events a second, as JSON with 8 columns, to files, with 0 hot partitions. 10000 inserts, 100 corrections and 0.0 statements a second. Pools: 1. S3: MinIO. Cores: 32. Seed: 749031. 900 s were measured, after 45 s.

                                                    SAMPLES MEDIAN MS    P95 MS    P99 MS    MAX MS  TARGET
loadTable                                            900000       1.1      13.9      43.0    1122.3  met: p99 of 50
From an acknowledgement to an answer with the event    1800     289.9     423.1     943.7    3667.5  met: p99 of 1000
A batch of inserts                                     1800      91.6     239.4     385.0    3482.1
A batch of corrections                                  896     173.9     334.9     663.1    4361.5
The oldest unpublished event had the age              18000     266.0     417.0    1072.0    4451.0
The oldest event in the log had the age                 900   26717.0   37926.0   38940.0   39861.0
The producers were late by                           540000       1.3       2.3       8.1      92.7  met: p99 of 100
A count                                                 360      21.1      38.1      62.5     311.6  met: median of 52.7, p95 of 53.4
A count, by plain DuckDB                                 25       1.8       2.2       2.3       2.3
The last 30 s                                           360      46.0      65.2     147.6     352.0  met: median of 92.1, p95 of 103.0
The last 30 s, by plain DuckDB                           25      28.1      35.3      40.4      40.4
A group-by                                              360     221.0     337.8     411.3     504.3  met: median of 304.3, p95 of 370.8
A group-by, by plain DuckDB                              25     169.5     213.9     300.4     300.4
An old range                                            360      32.3      46.8      55.7      66.8  met: median of 91.3, p95 of 116.7
An old range, by plain DuckDB                            24      27.6      44.5      46.3      46.3
One random key                                          360     110.9     165.9     201.8     388.2  met: median of 172.7, p95 of 294.0
One random key, by plain DuckDB                          24      81.8     162.7     166.6     166.6

Events acknowledged: 399999.1 a second
Corrections saved: 99.6 a second
Events that left the log: 409239.0 a second
Rows that entered the row store: 10000.0 a second
Processor time of Kafka: 2.0 s a million events; memory from 1223 to 1331 MiB
Processor time of MinIO: 2.1 s a million events; memory from 374 to 462 MiB
Processor time of PostgreSQL: 2.2 s a million events; memory from 178 to 172 MiB
Processor time of catalog: 2.0 s a million events; memory from 679 to 885 MiB
Processor time of front: 1.3 s a million events; memory from 1593 to 2070 MiB
Processor time of pool: 3.5 s a million events; memory from 2111 to 2942 MiB
Processor time of sql: 7.5 s a million events; memory from 1291 to 2900 MiB
Processor time of the load: 5.0 s a million events; memory from 3121 to 3367 MiB
Processor time of the pools and the front: 4.8 s a million events  met: at most 8.0
972569 answers were checked, and 0 were wrong.
```

Resident memory in MiB, by the minute since the command began:

| Process | 1 | 3 | 6 | 9 | 12 | 15 |
|---|---|---|---|---|---|---|
| The pool | 2,110 | 2,697 | 3,106 | 2,374 | 2,849 | 2,934 |
| The front | 1,635 | 1,825 | 2,035 | 2,076 | 2,091 | 2,105 |
| The SQL server | 341 | 376 | 676 | 1,065 | 1,450 | 1,498 |
| Its runner | 905 | 914 | 1,109 | 1,101 | 1,226 | 1,212 |

The SQL server grew by 2 MiB a second from the third minute to the twelfth. Its runner was still growing slowly at the end. The stores and copies took 39 GB of disk.
