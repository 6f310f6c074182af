# Stock engines keep faults of their own behind the front

Date: 2027-01-09. Area: queries. Status: open. Ids: K13, engines/02, engines/05, engines/12, engines/15, K14, engines/16.

Found by independent tests of the engines.

**How it showed.** PyIceberg reads a null list or map of structs as empty, lets a null pass `NOT IN`, and fails on an empty result with an inner UUID. Polars panics on a filter of a date inside a struct. With default settings, Spark answers from its first cut.

**Cause.** Each does so on a plain Iceberg table too.

**What was tried.** No change was made, since no layout of the files is known to help. The front sees neither the filter nor the chosen columns, so a refusal would stop every query of such a table. For the null lists, the refusal of [-0.0](pyiceberg-lost-negative-zero.md) would work, but nothing yet finds the files that hold such a null. Spark reads `cache-enabled` before it contacts the front.

**Test.** The scripts of those ids in `harness/known-issues`.

**Cost.** None.
