# Many tables and a history at 9929a886

Date: 2027-01-10. Area: testing. Status: open.

`workloads/company.json` makes 9929a886 collapse, as expected. No run at that size has yet given a whole report, so the figures below come from progress lines and logs.

## The build

The branch `baseline` is 9929a886 with only the benchmarks added. To make it again from a commit `B` that has them and still builds them against that product:

```sh
git switch -c baseline 9929a886
git diff --no-renames 9929a886 B -- harness/queries harness/bench workloads local/src/main/java/io/fedcat/local/stores/KafkaCluster.java | git apply --index
git commit -m 'Add the benchmarks of many tables and of a history to 9929a886'
```

`B` is the commit that added this entry. A later checkout can also measure that product with `--fedcat OTHER/bin/fedcat`.

## The company, on 32 quiet cores (AMD EPYC) with MinIO

`bin/fedcat bench-queries company workloads/company.json --minio minio`, under a time limit that was too short each time.

| Runs | Patience | Seen | Ended |
|---|---|---|---|
| 3 | 120 s | The first of four pools logged 5,335, 4,497 and 6,092 takings of a table. The services logged `Too many open files` 81,580, 104,282 and 101,785 times. In the first run the machine ran out of threads | cut off at 430 s |
| 1 | 75 s | The 110,000 topics and tables were made, and the pools started, after 159 s. **9,937 of the 10,000 live tables were not fresh 75 s later.** The last step began at 277 s | cut off at 440 s. The machine failed in the next run, for a reason that we do not know |

The benchmark changed after each of those rows:

- It now kills a service if all together pass 16,000 threads, kills collapsed pools before its last step, and closes idle connections to S3 after 20 s.
- A timeout of the front escaped the last step as an undeclared exception, which would end the run without a report. The report also waited until all files were deleted.
  We found both by reading, and believe that they explain the fourth run. `CollapseLongIT` covers the first. Neither fix has been run at full size.

## A history, on 8 crowded cores

These times say little, since the machine had a load of about 80. They show that the run ends and reports when the product does not answer.

`tidewater --events 1000 --inserts 100 --corrections 5 --load-tables 2 --probes 0.5 --queries 0.3 --leave 1 --retention 10 --warm-up 5 --history-files 9000 --dead-rows 100 --patience 20 --no-yardstick`,
on 22c4bbe9, whose product is nearly 9929a886's:

| | |
|---|---|
| Writing 9,000 files | 36 s |
| A front's first answer | none: all 120 measured calls of `loadTable` failed, and so did one about five minutes after its start |
| A SQL server's first right answer | 25 s |
| A cold count | none in 20 s. Under the load, every measured query failed too |
| A `DELETE` by key and time | 4.9 s |
| Answers checked; wrong | 16; 0 |

## Still to record

```sh
bin/fedcat bench-queries company workloads/company.json --minio minio              # allow 15 minutes
bin/fedcat bench-queries company workloads/company-small-team.json --minio minio
bin/fedcat bench-queries company workloads/company-faults.json --minio minio
bin/fedcat bench-queries tidewater --queries 2 --minio minio
bin/fedcat bench-queries tidewater --queries 2 --history-files 300000 --dead-rows 1000 --minio minio
```
