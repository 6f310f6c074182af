# A delete became a row when a table was keyed again

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/24, keyed/80, K7.

Found by an independent test of keyed tables.

**How it showed.** A delete arrived between `table upsert --off` and on. It became its key's row, and the real row was dropped.

**Cause.** Only a keyed table read a record's op, and keying a table compared only its rows.

**Fix.** Keying a table applies the deletes that its log still holds. That missed those which were trimmed, so after an `--off` at format level 15 the publisher also notes each delete among the graves before it publishes it.

**Test.** `UpsertCommandIT.keyingATableAppliesTheDeletesThatItsLogHolds`, `ChangeStreamsLongIT.theDeletesOfATableThatWasPlainMeanwhileOutlastTheirRecords`.

**Cost.** Keying a plain table reads its log once more. After `--off`, a publisher decodes each record's key, until `--off --forget-deletes`.
