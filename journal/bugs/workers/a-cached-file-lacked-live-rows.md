# A cached file lacked live rows

Date: 2027-01-09. Area: workers. Status: fixed. Ids: rows/13, rows/04, rows/03, K11.

Found by an independent test of the workers and the cache.

**How it showed.** A screening publisher was killed before its commit, and a missing schema then arrived. The hand-off moved 69,001 of 70,001 live rows, and the rest were gone. A refused publish hid rows from queries in the same way, and a cut from before a bad record's death lacked that record instead of failing.

**Cause.** A segment or a rendered file left out the records that its writer could not decode, but claimed their positions. Nothing tied the file to the commit that was to kill them.

**Fix.** Indexes, heads and vouchers carry each file's `Omissions`, and copies and merges unite them. `SourceCover.choose` and the mover take a file only if those are dead in their cut. They come at the end of each format, which earlier releases ignore. A list without that end counts, for a log, only for files with a row for each position. A new generation of names would have done that too, but needed a second rule for collection, and would have thrown away every sound file. The record format is now part of a file's schema, since a head of a failed publish could outlive a change of it.

**Test.** `OmissionsIT`.

**Cost.** After the upgrade, cached files of logs with markers, tombstones, bad records or Debezium's envelopes are written again. While workers of an earlier release run, theirs are passed over. An index grows by a bitmap for each file that omits records.
