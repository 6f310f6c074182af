# A repeated `--key` was dropped

Date: 2027-01-06. Area: workers. Status: fixed. Ids: B23.

Bug B23. Found by an independent test of the stores.

**How it showed.** `fedcat correct --key id=1 --key id=2 --delete` deleted only row 2, and exited with 0.

**Cause.** The options were collected into a map, which keeps the last value.

**Fix.** `ColumnOptions` refuses a column that is named twice in `--key`, `--set` or the `--map` of `table attach-iceberg`. Several rows need a file.

**Test.** `WorkerCommandsIT`, in its case without workers.

**Cost.** Such a command now exits with 2.
