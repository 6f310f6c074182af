# Checking the state machine

Date: 2027-01-04. Area: testing. Status: decided.

## The problem

The rules are about bounds, but the promise is about rows. A model that repeated the rules would repeat their mistakes.

## What we built

`RowByRowTest` runs random sequences of up to 400 actions against small stores that hold real values. Writers copy rows
under one cut and commit later. Some keep an old schema, use a stale token or miscount. The truth is a map from each row to
its values, which no move ever touches.

After each commit a scan of the cut must equal the truth. After a collector has deleted all that the catalog allows, so must
a scan of every retained version. Sound work must be saved, so refusing everything does not pass. One replica is restored
from its snapshot at random points, and must stay byte for byte equal to one that never is.

The build runs 1,000 sequences, and fails unless each kind of commit was saved and each main refusal was seen. In one run
the rarest of those, a forgotten id, came up in 123 sequences. A longer search of 120,000 passed.

## Can it fail?

We removed 39 checks, one at a time. The figure is the number of the sequence that first failed, in one run each.

| Rule | Removed |
|---|---|
| 1 | the token is live (1), takeover (1), expiry (1), the kind (20), the lane (11), a drop ends claims (1) |
| 2 | a hand-off's start (1) and end (3), a publish's end (1) and revision (1), a correction's revision (2), a fold's base (40) |
| 3 | exposure (6); the limit for a log (5), a row store (15) and a correction (6); a lane with no entry (33); the earliest added column (13); hiding earlier records (1); pruning only when all lanes have passed (8); the test of a file destination (28), a row publish (68), a fold (14) and its inputs (18); float to double (13) |
| 4 | a later correction (3), a row that left (20), the seal (4), its end with the claim (20), no merging across it (**never**) |
| 5 | a correction raises the revision (2) |
| 6 | the file's token (78), retention of older versions (1) |
| 7 | accepting an older schema at all (1) |
| 8 | remembering outcomes (1), refusing to apply a forgotten id (11) |
| other | pins (19) and retention (3) hold the horizon, snapshots keep corrections and seals (1) |

The one that it misses needs over 64 corrections in one lane. An example test catches it, and each of the others as well.
At first the model also missed a fold that ignored a remap, because its unmapped fields were the same in every copy of a row.

## What it found

- Widening a float can change what a file reads as: see [schema-changes-in-flight.md](schema-changes-in-flight.md).
- A mover can name row-store positions that were published only after the revision that it copied. If that publish arrives
  first, the hand-off is saved and those rows are lost. We first counted that under what a writer is trusted for. It is
  now refused, and the model's movers try it again: see [corrections-and-hand-offs.md](corrections-and-hand-offs.md).

Reading the code for its worst case found another: a request of about 1 MB could create 1,024 tables of a million lanes
each, and exhaust every replica at once. A commit may now define 64 MiB. There is no quota on the catalog as a whole.
