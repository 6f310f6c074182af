# Keying missed deletes that its log lacked

Date: 2027-01-10. Area: workers. Status: fixed. Ids: keyed/47, keyed/80.

**How it showed.** A table was keyed after its log was trimmed, and a deleted key stayed. A `DELETE` on a table that was plain for a while stopped no replay. An earlier release's notes set a newer row aside.

**Cause.** Keying pieced a table's past together from notes and the rest of its log, and at most warned of the gaps.

**Fix.** [It refuses unless the log is whole](../../decisions/keying-needs-a-whole-log.md).

**Test.** `KeyingAgainIT`, `KeyHistoriesIT`, `UpsertCommandIT.offGoesOneWay` and `ChangeStreamsLongIT.keyingMissesNoTrimmedTombstoneUnasked`.
