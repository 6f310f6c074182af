# Movers and renderers work by size

Date: 2027-01-10. Area: workers. Status: in use.

**The problem.** At 9929a886 a pool's renderer listed S3 every second for each table, and wrote a file for each new row. Its mover asked the log every second, and `--from-topic`
proposed `every: 30s`. A hand-off of ten rows made 33 requests, which cost $82 a million hand-offs before any upkeep: $8 a month for a quiet table.

**The choice.**

| Change | Gains by itself |
|---|---|
| The proposed policy is hourly, and a block with 100,000 old rows moves after 30 s | 732 hand-offs a month in place of 96,000, while a busy table's files and cache stay as small as they were |
| A hand-off begins a minute early at most, and no longer a tenth of the interval | 732 in place of 800 |
| A check of the confirmed rows lists the fence once, after the confirmations | 2 of a hand-off's 13 listings. No guard is dropped: the later listing served both purposes |
| A mover sleeps until the cut shows a row, and then until that is due | No request for an idle table, and two wakes for a lone row |
| A renderer fills gaps only from 4,096 positions on, and sleeps until then | No cached file for a table of an event a second or less |

These are counts, and follow from the rules. `WorkBySizeIT` checks the wakes.

**Measured** with `bench-queries company`: 80 tables of 0.1 to 1 event a second beside 4,000 idle ones, with the policy sped up 60 times, on crowded cores. A quiet table cost $3.60 a month, so $0.06 at the real pace,
with the folds and collections that go by count. An idle one made no request. The longest time until a row was in files was 60.0 minutes of the policy.

**A wrong guess:** that a mover which finds nothing due asks no file store. It listed each directory above its target, to see that no Iceberg table lies there. A profile of a first start showed it. That check now waits for a hand-off if the interval is over 30 s.

**Options that lost.**

- *The size alone makes a block due.* Tidewater would hand off four times a second. So the size only shortens the interval, to the 30 s that it had.
- *Ask the store for its oldest row's time.* Four stores would need a new method. Halving over the existing question takes five calls at most, and one for a first row. A row may then move a sixteenth of the interval early, but never before `leave`.
- *A renderer that sleeps through hand-offs.* The newest index would keep moved rows' files for ever, also those that a front wrote. So it wakes after each, for one listing, and writes no new tail.
- *A random first interval in each pool,* as before. With an hour, a takeover would make half of all quiet tables due at once. It is now drawn from the table's id, and only for its first hand-off.

A topic with `retention.bytes` is still proposed `30s`, since nothing tells how soon it deletes a record.

**The cost.** A reader decodes up to 4,095 records. On S3, a deleted cache of fewer than a million rows comes back after 4,096 new ones or within 20 minutes, and not within ten seconds.
