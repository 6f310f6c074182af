# A delete became a row when a table was keyed again

Date: 2027-01-09. Area: workers. Status: open. Ids: keyed/24, K7.

Found by an independent test of keyed tables.

**How it showed.** A delete arrived between `table upsert --off` and on. It became its key's row, and the real row was dropped.

**Cause.** Only a keyed table reads a record's op, and keying a table compared only its rows.

**Fix.** Keying a table applies the deletes that its log still holds. One that has moved and been trimmed meanwhile is not applied, and that part is open.

**Test.** `UpsertCommandIT.keyingATableAppliesTheDeletesThatItsLogHolds`.

**Cost.** Keying a plain table reads its log once more.
