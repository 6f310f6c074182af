# A keyed table dropped the export's missing rows

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/61.

**Found by** a second independent test of the operator's tools.

**How it showed.** A deleted key was inserted again after the backup. The ingest of `missing` succeeded without bringing the row back, and the discard then gave up its last copy.

**Cause.** A statement may revive a key whatever its order, but an ingested record loses to the remembered delete.

**Fix.** The export asks the same rule as the publisher, and lists such a row under `other`, for an `INSERT`.

**Test.** `RestoredEditsIT.aRowThatARememberedDeleteWouldRefuseIsNotOfferedForAnIngest`.

**Cost.** The export of a keyed table holds its graves in memory.
