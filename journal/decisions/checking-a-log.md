# Checking that a log is still the log that was published

Date: 2027-01-05. Area: stores. Status: decided.

> **Question.** How can a reader tell that a topic was created again, truncated or compacted, without larger cuts or slower commits?
> **Choice.** A log's bounds carry its identity and one epoch for each lane. Readers check both after each fetch, and audit the stored batches wherever offsets are missing.
> **Deciding fact.** Two Kafka replicas that have one leader epoch up to an offset agree on everything below it. So one number, which changes only at an election, vouches for a whole lane.
> **Status.** In use. Tested on three brokers, with a real unclean election and real compaction. Its cost was not measured.

## The problem

A cut named offsets and nothing else. An independent review switched compaction on, and 101 rows read as 6, while the mover and `verify`
exited with 0. It created a topic again, and the collector deleted 30 new records by the old offsets. It attached a topic of 1,000
records at 990, and the collector deleted the other 990. Our documents had listed the second as an assumption that could not be checked.

Only the chosen options below were built. The others were reasoned about.

## Truncation

| Option | Why not, or why |
|---|---|
| Compare the log's end with the published end | It sees nothing once the log has grown again. It is kept as the first check, for its plain message. |
| A hash of each lane's last record in the cut | Every publish would fetch from every lane, and every delta would gain random bytes for each lane that moved. |
| The present leader's epoch, which comes free with the end offset | A leader that wrote nothing leaves no epoch in later logs, so a missing epoch would have to pass. A stale replica that wins a second unclean election would then pass too. |
| **The epoch of the last published offset** | The check is exact: the leader must have that epoch, up to that offset. |

The epoch goes in the lane's `revision`, which logs did not use, and it stays the same from publish to publish. So a binary cut grows by one byte
for each log or row store, which says that the identity is unchanged. While the leader's epoch is the recorded one, the end offset's reply settles the check.
The publisher checks the old epoch before it records a new one. Otherwise its next publish would hide the truncation.

The local log has no epochs. It records its end and 20 bits of a hash of the last frame in the same place, so there each delta does grow by a few bytes a lane.

A reader fetches up to 4 MB, checks, and only then gives rows. A check before the fetch would leave a race, and a query with a `LIMIT` never reaches a check at the end.

## Compaction

| Option | Why not, or why |
|---|---|
| Poll `cleanup.policy` | It misses compaction that was switched on and off. Workers still do it, to warn before anything is lost. |
| Publish a count of records | The publisher would have to read every record, and the reader of part of a lane could not check it. |
| Read uncommitted, and compare | That shows aborted records but not markers, and any number of markers can lie side by side. |
| **Look at the stored batches where offsets are missing** | Every offset of an uncompacted log is in a batch, markers included. It needs nothing from the catalog. |

A topic without transactions has no gaps and pays nothing. One with transactions is fetched twice. The public clients offer neither the batches
nor the end of an epoch, so `BrokerConnections` sends those two requests with the library's internal classes. Replacing the consumer by our own
fetch loop would save the second fetch, but we would then own aborted transactions, retries and fetching from followers.

## Trimming, and attaching again

The catalog keeps where each lane was attached, outside the cut. The collector trims a lane only if the log holds nothing below that
position, and a topic only if its location says `trim=true`. The local log is fedcat's own, so it is still trimmed by default, under the same rule.

The catalog also keeps how far each detached log was handed off, and refuses an earlier start. It compares identities, because a broker has many names.
`relocate_source` removes the usual reason to detach. Its one trap was the collector, which matched retained versions to a store by location, and so would have
freed what a pinned version under the old location still needed. A retention now counts those versions under the new location too.

## The way out

We considered a change that resets a lane's bounds in place. Marks, holds and origins all rest on bounds that only rise, so the way out is
`detach --discard` and a new attachment. The catalog remembers the `start` of a discarded lane and not its `end`, so the records that survived can be taken again.

## What the tests found besides

On three brokers, two of the seven new tests failed in each of two runs, for a reason that had nothing to do with these checks. fedcat created the holds' topic and at
once asked a broker that had not heard of it. One broker could never show that. Requests now wait for a new topic to become known.
