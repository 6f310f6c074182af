# The health of tables

Date: 2027-01-05. Area: workers. Status: decided.

**Question.** How does the console learn that a store is broken, or that a log is ahead of what is published, when nodes may open no store?
**Choice.** Worker pools inspect the stores, and send a report to every node. Nodes keep the reports in memory only.
**Deciding number.** A report for each of 1,000 tables every 2 s would be 500 replicated writes a second, of values that are useless after 20 s. This is arithmetic: only the chosen design was built.
**Status.** In use.

## The problem

A first-time user stopped a publisher, and queries went stale with no sign. Broken tables looked healthy on the console's first page, and a
history of 30 million rows showed as "0 rows". The catalog knows none of these things: it has bounds, but neither the end of a log, nor a
snapshot's size, nor a worker's errors.

## Options

| Option | Against it |
|---|---|
| Nodes look into the stores | They would need every store's libraries and credentials, and a slow store could slow cuts. |
| Workers commit their findings | Every finding would raise the version, enter the history, and change the table for each reader that holds it. |
| Findings ride on the renewal of a claim | No version changes, but they would still be synced on every voter and written into snapshots. |
| Each pool serves metrics and a page of its own | A dead pool says nothing, which is the case that matters most. The console may not call other origins. |
| **Pools send reports to every node** | A node that a pool cannot reach shows its tables as unmonitored. A pool's traffic grows with the number of nodes. |

The absence of workers needs no report. A node sees that a table has no pool claim and that its log has no write claim, and calls it unattended.
A node takes a report only from the holder of the table's pool claim, so a pool that wakes from a freeze cannot show old findings.

## Measuring lag without timestamps

The obvious measure is the age of the oldest record that has not been published. But Kafka's timestamps are the producers', and a backfill of last
year's events would show a lag of a year. So the inspector remembers when it first saw each end of the log, and the lag is the age of the oldest end that
publishing has not reached. Hand-offs are measured in the same way, against the positions that the move policy makes due.

That gives lower bounds, and they are lower when inspections are rare. In an overloaded pool's first minute we saw all tables called healthy while
their rows were up to 30 s overdue. A minute later 363 of them were called late.

The inspector is a worker of its own. A publisher that hangs cannot report on itself.

## Counting rows

A snapshot's rows are the sum of the counts in its manifest list, which is read once for each snapshot. A row store's are its positions less its deleted rows,
which have a partial index, so no count scans a day of rows. We did not add the counts to the cut: a mover could state them, but every reader would pay for them.

## Checking stores at creation

`table create` used to warn and go on, after the 60 s for which Kafka's client retries. It now tries all stores at once, gives them 6 s, and refuses.
Whoever defines tables from a machine that cannot reach the stores says `--no-check`, and the pool then reports any mistake.
