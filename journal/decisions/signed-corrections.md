# Corrections are signed, and the row store says which were saved

Date: 2027-01-09. Area: stores. Status: in use.

## The problem

[Vouchers](vouchers.md) left out whatever a correction had touched, so [statements read whole row stores](../bugs/queries/a-statement-read-a-whole-corrected-row-store.md).
A corrector writes its file before its commit. A plain signature on it would let a false index show a correction that was never saved.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Skip unsigned files by the bounds in the index | A writer of the cache could hide a row from a statement |
| Leave patches unsigned, and read their positions from the store | Up to 500,000 scattered rows for each statement, and the renderer would read each correction again |
| Sign the index | Everything that a renderer has from heads and other indexes would need a check first, and a fresh cut goes by heads anyway |
| **A voucher names the staged revision and its positions** | Chosen |

## The design

A voucher has ranges at a committed revision, and may name some positions as **staged** under a later one. The row store alone says what a cut shows: an ordinary position counts if no later revision
wrote it, and a staged one if exactly that revision did. `VouchedRows` asks for the `differences` while the store has the revision, which an abandoned one never is. After that it asks which positions were written later, at the cost of a count.
A process remembers the answer, and brings it from cut to cut by differences. The result is a chunk as an honest index would have it, so the usual choice of a cover does the rest.

A renderer checks each input in the same way, and signs its output at the cut's revision. It reads from the store whatever is not borne out, and replaces unsigned files, so nothing unsigned spreads.

A split carries the digest of what was signed. Every reader and every local copy checks each part against that, so DuckDB reads these files as it does others, and a file cannot be swapped after the plan.

A voucher with staged rows or a sieve has a `+` after its schema. Earlier releases then find another schema, and take nothing from the file, so no format level is needed.

## Wrong guess

That unsigned patches were the whole cause. The benchmark corrects only new rows, which get replacements. It was the merges that made the whole store unsigned.
