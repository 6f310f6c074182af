# A repeated ingest doubled a later table's rows

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/93.

**Found by** an independent test of the operator's tools.

**How it showed.** An ingest failed in the row store of a table that was created after the backup. It was repeated after the restore and the export, and doubled 50,000 rows.

**Cause.** A row store's board belongs to a table's id. The ingest looked for copies of notes only under the present id, while the export read the lost table's rows.

**Fix.** After a restore, it also reads the boards of the tables that have left a name plate, and `--forget` removes a copy there.

**Test.** `RestoredIngestIT.aRepeatIntoTheRowStoreOfATableThatTheRestoreLostStops`.

**Cost.** In a catalog that was restored, an ingest into a row store lists the name plates.
