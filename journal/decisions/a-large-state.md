# A large state

Date: 2027-01-04. Area: catalog. Status: decided.

## The problem

The Fleet has 100,000 tables and 10,000 commits a second, and keeps ten minutes of them. A node must hold that in 6 GiB,
snapshot it without a pause, and give it to an empty node in 30 seconds.

## Measured

One run of `fleet.json`'s tables and writers for 12 minutes, with only 300 clients and 10,000 cuts a second. A majority was
frozen for 6 s early on, and a follower was wiped after 11 minutes. The machine's load average was about 60, so the waits say
little about fedcat, and the run is void.

| | |
|---|---|
| Commits saved | 10,235 a second, with no wrong answer |
| Largest node, resident | 4,750 MiB, with a heap of 5 GiB |
| Heap in use after a mixed collection, at the end | 1.9 to 2.4 GB |
| Snapshot | 853 MB |
| Collector's pauses | median 22 ms, one in ten over 55 ms, longest 449 ms. No full collection. In an earlier run at half the machine's load, about 10 ms |
| Elections that no fault caused | five |

The peak of 50,000 commits a second later ran for eleven minutes on VMs, in a heap of 12 GiB. A replica then held 4.5 GiB, against
1.5 GiB for the Fleet. We thought of compressing the history's chunks. Reading a table's past would then unpack a chunk for each
of its commits, so we did not build it.

## What the runs found

**Snapshots travelled at 6 MB a second.** The wiped node had a third of its snapshot after 45 s, and the leader collected
ten times a second. JRaft reads a file into a buffer that it grows by 1 KiB at a time, copying each megabyte about five hundred
times over. With the step set to a whole message, an empty node fetched and loaded the same snapshot in 10 s, and was cleared a
second later. That was on an idle cluster. No small test could have shown it, and none guards it.

**A client never recovered from a long outage.** In an earlier run no cut was served for 80 s. Freezing a majority for 6 s
brought that on again. We took it for a storm of retried commits, but the profile showed the nodes encoding cuts. A request
got only what was left of its oldest cut's time. Once a client was a whole timeout behind, that was nothing, so it gave up each
request just before the reply and sent the next. Now a late request gets the whole time, and its cuts fail on their own. The
same freeze then cost 6.1 s of cuts and 6.9 s of commits.

**Garbage made the leader turn commits away.** It measures the old generation, and asked for a collection only at 90% of its
limit. Now it asks halfway between the limit and the least that it has seen since the last one.

That measure was wrong for ZGC and Shenandoah, which have no old generation and let garbage fill the heap. The Fleet under
Shenandoah reached 4,500 of 5,120 MiB before each cycle, and 1,779 after. There the leader now goes by what the last cycle left.

## When to snapshot

A large snapshot used to wait until the log was as large. For the Fleet that is some minutes of commits, which a new node must
apply one by one. It now waits for a quarter of that. The price is four bytes of snapshot written for each byte of log. It is
synced 2 MiB at a time, resting as long as each piece took, so that the log's syncs do not wait behind one huge one. Both
choices are by reasoning. Linking unchanged files of history from one snapshot to the next would save most of the writing, but
backups and read replicas want the catalog as one stream.
