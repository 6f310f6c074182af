# Benchmarks of what exists

Date: 2027-01-10. Area: testing. Status: decided.

fedcat pays for each table and each old file, but its benchmarks ran one empty table. Throwaway scripts showed the cost. These are the choices that made them `bench-queries company` and `tidewater --history-files`.
[The first runs](../runs/many-tables-and-a-history-at-9929a886.md) have the figures.

| Question | Options | Choice |
|---|---|---|
| Where 300,000 files of 128 MiB lie | Real small files, which compaction would merge. A whole fake S3, as the scripts had, whose costs differ from those of the runs without a history. Only these files faked | The last: the proxy serves them from a pack, and merges them into the real server's listings |
| How a file gets its size | The scripts reached into the writer by reflection. Or zeros between the last column and the tail | Zeros. No offset or checksum changes, and the readers accept the gap |
| How late events are checked | Keep each time, or make it computable | A late event is early by whole days, so each range of the run has none, and its due time can be told from its value |
| What freshness samples | Events, of which the 2,500 busy tables have 99%, or tables | Tables, by kind. The headline has the worst kind, and a failed probe counts with the whole patience |
| How a probe waits | Repeat its query, or poll the cut and then query once | The cut. A cold query took 129 ms of CPU in the scripts, so repeats would be the largest load |
| A quiet table's dollars | All tables of its group, or those that no probe reads | Half of each group is never probed |
| The policy | Fixed in the workload, or asked of the product | Asked, unless a group names one, since the target is for the proposed policy |

A wrong guess: that bounding each wait bounds the run. Four runs at full size outlasted their limit, and gave no report. A benchmark of a collapse needs a test in which the product answers nothing.
