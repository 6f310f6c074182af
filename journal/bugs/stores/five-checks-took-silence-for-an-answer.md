# Five checks took silence for an answer

Date: 2027-01-10. Area: stores. Status: fixed.

**Found** by reading each `catch` that [out of reach is not lost](../../decisions/out-of-reach-is-not-lost.md) had left, and then failing the request under it.

**How it shows.**

- While the schema registry was down or refused, or on a machine without its URL, `verify` and `backup check` counted sound records as missing.
- After one failed listing, `table attach-iceberg DIRECTORY` believed a stale `version-hint.text`, and attached an old snapshot.
- After one failed listing, a mover wrote inside another owner's Iceberg table, whose maintenance deletes such files.
- A discard that could not read a location's notices took a lost table to have ended there, so its former locations could count as this catalog's to free.
- An export that could read no store's notes ruled out an earlier discard, and could say `missing` in place of `unsure`.

**Cause.** The registry's client had no `OutOfReachException`, and a failure that concerns one record always counted as damage. The other four caught every failure of a store.

**Fix.** Each lets an `OutOfReachException` through. Whoever only defines or relocates a source still need not reach it, and a refused listing above a location is still passed over.

**Test.** `RegistryContractTest`, `FailingBucketUpkeepLongIT`, `UnreachedNotesTest`.
