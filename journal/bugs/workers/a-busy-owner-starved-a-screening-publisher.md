# A busy owner starved a screening publisher

Date: 2027-01-09. Area: workers. Status: fixed. Ids: outside/31.

Found by an independent test of the core.

**How it showed.** A table followed an owner who committed every 3 s, and had a slow bucket. After one bad record, each publish took 9 s and was refused as `schema_changed`. Loads and statements failed likewise.

**Cause.** Each followed snapshot is a new schema id, and each try wrote all its files again.

**Fix.** A publish or an edit is sent again at once under the new id, if the table's columns and own sources are as they were.

**Test.** `AttachedTableIT.aSnapshotThatIsFollowedDuringEachTryStarvesNoPublisherOrStatement`.

**Cost.** One more cut after such a refusal.
