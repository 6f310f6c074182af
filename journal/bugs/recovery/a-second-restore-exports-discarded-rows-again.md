# A second restore exports discarded rows again

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/96.

**Found by** an independent test of the operator's tools.

**How it showed.** If a catalog is restored again before a collector has freed what was discarded, the export calls those rows missing once more, so its ingest doubles them without a key, and revives deleted ones with a key.

**Cause.** The second restore's keep mark in the file store covers every lower token, also those below the first discard, and `Exporter` finds the ingested rows under other origins.

**Fix.** A discard notes the names of the files that it gives up. If they are kept again, their rows go to `other`. They are not left out, since the restored backup may have had them.

**Test.** `RestoredEditsIT.whatWasDiscardedIsNotMissingAgainAfterTheNextRestore`.

**Cost.** One more file for each discard.
