# A discard left a lost table's files at a former location

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: operator/06.

Found by an independent test of the operator's tools, at 59b5f621.

**How it showed.** A table from after the backup was created again, and its file store relocated. The discard and a purge succeeded, but the lost table's file at the former location kept the purged row.

**Cause.** Lost tables were looked for only at the present locations. No restore had taken the former one over, so it counted as another catalog's.

**Fix.** The export and the discard also take each former location that the lost table's manifests name, if a table of this catalog has left its name plate there. Without one it may be a living original's.

**Test.** `LaterTableIT.aDiscardFreesTheLostTablesFilesAtAFormerLocation`.

**Cost.** Both read a lost table's manifests once more. Files that an earlier release's discard has left must be deleted by hand, since their manifests are gone.
