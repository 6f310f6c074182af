# Retry-safe ids in bounded memory

Date: 2027-01-04. Area: catalog. Status: decided.

## The problem

A writer that gets no reply sends its request again. If the first attempt was saved, the second must not be refused for
conflicting with it: the writer would then clean up live files. Earlier research found that very failure in
[Iceberg's tracker](https://github.com/apache/iceberg/issues/11866). And if the first was refused, a delayed copy must not be
saved later. So outcomes must be remembered, refusals too. At 50,000 commits a second they must also be forgotten.

## Options

The verdicts are by reasoning. Only the last option was built.

| Option | Verdict |
|---|---|
| Rely on the bounds: a repeat is refused as behind | Nothing applies twice, but a saved commit is reported as refused, and claims have no bounds |
| Client sessions with sequence numbers | Bounded, but a client must register and expire, and a script with `curl` has no session |
| Random ids, dropped after a time | A dropped id looks like a new one, so a late retry applies again |
| Ids that begin with a reading of the catalog clock, forgotten in order | One remembered id tells the possibly forgotten from the surely new |

## How it first worked

Outcomes are kept in the order of their ids, and looked at before anything else. The lowest is forgotten once it is 15
minutes old, or there are over 1,000,000, or their messages and receipts pass 64 MiB. An id at or below the highest
forgotten one is answered `unknown` and never applied. The clock reading only orders ids, so a wrong one costs its owner
an answer and never makes a request apply twice.

An id from the future is rejected if it is over a minute ahead. It would otherwise stay for as long, and forgetting it
would make every honest id look forgotten.

## Figures

`CommitCost` measured 104 bytes of heap for a remembered commit and 152 for a granted claim. That leaves out the id,
which we estimate at another 100, so a full memory is 200 to 250 MB.

At 10,000 requests a second an outcome is remembered for 100 seconds, and at 50,000 for 20. Requests stop while there is
no majority, so an outage forgets nothing.

## What remains

A client that sent a million ids from almost a minute ahead would make others' requests `unknown` for up to that minute.
None would be answered wrongly.

## Packed cohorts

The tree above cost each commit twenty new nodes, and gave the collector millions of objects to copy. Now the ids born in one
quarter of a second share one array of bytes and one index, and are forgotten together. `CommitCost` measures 45 to 90 bytes for
a commit, id included, and all of them may take 64 MiB. The catalog is still an immutable value: a later value only writes
behind the part of the array that an earlier one owns.

The index's hash has no secret seed, because the state machine may draw nothing at random. So a writer who crafts colliding ids
can slow look-ups in a cohort. It can do as much with the largest commits.
