# An export doubled a row that had been ingested again

Date: 2027-01-08. Area: recovery. Status: fixed.

The simulation found it. A row was handed off, its file was lost, and a salvage gave it up. The operator exported and ingested it, which gave it
a new origin. Then an older backup was restored. The row store still had both, so the next export called both missing, and its ingest doubled the row.

Keys need not be unique, so the export called every row of a key missing if one catalog had written them. Now a row that equals the newest
of its key goes to `other`, where it is still counted before a discard.

- Keeping only one row for each key would also cover a copy that was corrected afterwards. But a table whose key names a shipment, with many events
  for each, would then find most of its later rows in `other`.
- Letting `ingest` keep the exported origins would make the two one row. A log's origin is its position, so that would work only for row stores, and it
  would let any writer issue an origin twice.

What remains is in the manual: only the lost history says that a differing row of the same key had been given up. `KeptRowsIT` has the case.
