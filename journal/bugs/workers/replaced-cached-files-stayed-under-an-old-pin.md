# Replaced cached files stayed under an old pin, and in an idle catalog

Date: 2027-01-09. Area: workers. Status: fixed. Ids: suspects/16.

Found by an independent test of suspected faults.

**How it showed.** Under a backup's pin, or with no further commit, a collector freed no replaced file of the cache.

**Cause.** It waited for the horizon to pass the last version that may have the file.

**What would not do.** The horizon is only the oldest pin, and hides the later ones. Age alone would fail a long job under a named pin. A file's own version does not settle it either, since a later file serves an earlier cut whose rows it has.
A collector that may only read sees no other principal's pins, and reading a table at a version needs a pin.

**Fix.** An update of the retention names the retention time, the 16 oldest pinned versions and their lanes' ends. The catalog gathers those on the walk that it makes anyway. A file now also goes when both of these hold:

- A retention has passed since the collector found its last version, so no cut that has it is still pinned by being served. That time does not count from the file's last use, which a paused collector may have missed.
- No named pin up to that version is as late as the file, or ends above one of its positions. Its voucher gives those, or else its rows do.

A pin whose ends are not known keeps all, as before. For a new pin of an earlier version, the collector reads the history again once the horizon has stood for an hour.
Copies for an ended schema still go by the horizon, as the stores' own files do.

**Test.** `CacheIT.aNamedPinKeepsOnlyTheReplacedFilesThatHaveItsRows` and `PinnedRowsTest`.

**Cost.** Under an old pin, the collector opens each replaced Parquet file before it deletes it. A reader of a table learns which versions are pinned, though not by whom.
A stock engine that keeps a loaded table for longer than the retention can now fail in an idle catalog too, or under a pin of another version. No stored format changes.
