# A damaged file of graves stopped a table despite its twin

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: keyed/37.

Found by an independent test of the core.

**How it showed.** One bit flipped in a keyed table's file of remembered deletes. Its twin was sound, but every publisher failed from then on, while `verify` passed.

**Cause.** `IcebergDeadFiles.readGraves` passes graves on before it has seen the checksum, and then does not begin again with the twin. `verify` passes none on, so it does take the twin.

**Test.** `harness/known-issues/run keyed/37`.
**Fix.** The checksum of a copy is tested before any of its graves is passed on.

**Test.** `NotFoundIsNotEmptyIT.aKeyedTableOutlivesAFlippedBitInOneCopyOfItsGraves`.

**Cost.** A file of graves is read twice.
