# Defaults hid losses and leaks

Date: 2027-01-10. Area: workers. Status: fixed.

Found by a review of the documents.

| How it showed | Fix | Test |
|---|---|---|
| After a consumer of `changes` had failed, the next run printed nothing. After a `DELETE` it printed nothing, and exited with 0 | [It demands a choice, and counts deletes](../../decisions/true-exit-codes.md) | `ChangesIT` |
| `purge` exited with 0 while a topic had the rows | The exit code 8 | `PurgeCommandIT` |
| `up --secured` left the stores readable by every local user | `DIR/stores` has the mode 0700 | `UpIT` |
| Nothing told of a catalog that has no backup | A warning at a voter's start, and the alert `FedcatNoBackup` | `release/alerts-test.yaml` |
