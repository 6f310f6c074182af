# What fedcat verify can prove

Date: 2027-01-04. Area: queries. Status: decided.

## The problem

The catalog cannot see into files. A faulty mover that copies too little or too much makes a commit that passes every
rule. `verify` has to find that from one cut alone, since history ends at the horizon.

## Options

None of these was measured. They differ in what they can find.

- **Compare counts.** A gap and a duplicate cancel out. `VerifyIT` plants that very case.
- **Look for repeated keys.** Nothing makes keys unique, a table may have none, and a key shows no gap.
- **Account for origins.** Every row keeps the lane and position at which it entered the table, through hand-offs,
  corrections and compaction. We chose this.

Origins are kept as runs. Rows mostly stay in order, so memory follows the number of splits and faults, and not the
number of rows.

## What it cannot prove

We had expected every hole in the origins to be a gap. But a correction may delete a row, and once that row's range has
left the row store, nothing records that it did.

Failing on every hole would fail each healthy table that has had a deletion. Ignoring holes in any table with a row
store would hide real gaps. So every hole is listed, and holes are a fault when they outnumber the rows that entered a
row store and are no longer in it. That bound raises no false alarm, but it is weak in an old table. `--no-deletions`
is for owners who know better.

To close this, a hand-off from a row store would have to carry the origins of its deleted rows into the file store.
That changes two store interfaces and the file format. The catalog now [counts the deletions](../bugs/stores/verify-passed-a-table-that-lacked-rows.md) instead.

## A flipped bit

We took a file that reads to its last row for a sound one. An independent review flipped one bit in a Parquet file of 2,000
random numbers: `sum` changed, and `verify` found nothing. DuckDB writes no page checksums. A file's name got a checksum
of its bytes, which `verify` and compaction checked. Queries came later, with [a checksum for each column](sql-on-duckdb.md#a-flipped-bit).
