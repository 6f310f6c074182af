# `fedcat sql` missed an attached file's NaN rows

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N102.

Bug N102, a sibling of B43. Found by an independent test of the clients and stores.

**How it showed.** `isnan(d)` and `d > 1e9` found none of ten NaN rows, in a file whose footer left NaN out of its bounds, as Parquet's specification asks.

**Cause.** DuckDB skipped the row group by those bounds.

**Fix.** It is told that any file can have NaN.

**Test.** A case in `AttachedTableIT`.

**Cost.** Row groups are no longer skipped by the upper bound of a float. Speed was not measured.
