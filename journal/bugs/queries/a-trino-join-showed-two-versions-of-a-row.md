# A join in Trino showed two versions of a row

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/01.

Found by an independent test of the engines.

**How it showed.** While a row was updated, a join through the connector had both its old and its new version.

**Cause.** Each further table moves the query to a newer cut. Splits came from the last cut, but workers masked them by the table in the handle, which was of the cut in which it was planned.

**Fix.** A handle sends its workers the table of the final cut, and asking for that fixes the cut. So dead files, attached snapshots and bounds are all of one version. To send them with each split would have cost kilobytes a split, and to refuse newer cuts a named pin for each join.

**Test.** `TrinoLongIT.anEditWhileAJoinIsPlannedShowsOneVersionOfItsRow`.

**Cost.** None.
