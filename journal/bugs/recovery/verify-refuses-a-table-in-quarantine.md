# Verify refuses a table in quarantine

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/92.

**Found by** an independent test of the operator's tools.

**How it showed.** `fedcat verify` of any restored table in quarantine exits with 3 and reads nothing, whereas 30b91500 verified it.

**Cause.** `VerifyCommand` calls `SalvageNote.tagOf`, and the catalog refuses progress notes in quarantine.

**Fix.** `verify` and `changes` take a table in quarantine for one that was never salvaged.

**Test.** `DetachedSourcesIT.aTableInQuarantineCanBeVerified`.

**Cost.** In quarantine, a loss that only the note of a salvage would make a `gap` is reported as `uncertain`.
