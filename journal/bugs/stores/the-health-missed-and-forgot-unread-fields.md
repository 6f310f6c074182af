# The health missed and forgot unread fields

Date: 2027-01-10. Area: stores. Status: fixed. Ids: outside/69.

**How it showed.** The first of 30,000 records had a key that no column reads, and the health never named it. A restart of the pool also cleared every finding.

**Cause.** Only the inspector looked, at the newest 10,000 records, and it kept its findings in memory. No hand-off waited for it.

**Fix.** No record leaves a log before the catalog has a note of its unread fields.

- Whoever decodes a log's records for a cached file or a hand-off shows them to a `PassingLook`. That costs two look-ups for each key that is skipped anyway. A record is parsed again only for a key that is new to the look, or if it fills a struct.
- A cached file's voucher ends with the findings, and merged files inherit them. A voucher without that end, as 9929a886 writes it, counts as not looked at, and the mover then reads those records itself.
- `LeavingFields` sets the note before the hand-off's commit. The inspector reads the note, and samples only 200 records every 10 s, where it read up to 10,000 every 5 s.

**Tests.** `NewFieldsLongIT.aRareFieldIsNamedThoughItsRecordMovedWhileNoPoolRan`, and `PassingLookTest`, which compares the look with a whole reading on generated records.

**Not chosen.**

- To let the inspector catch up within a budget was built first. It still missed records that moved while no pool ran, or in a log that stayed too fast.
- A second reading by the mover of every record is simpler, but fetches and parses a busy log twice.

**Found after the fix.** Once the 100 named fields were settled, a 101st left no trace. The note now also holds `(others)`. And torture's model of the catalog did not know notes, which only ingests had written.
