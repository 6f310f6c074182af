# The rows of a later table without a file store are in no export

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/86.

**Found by** the author of the name plates, from their code.

**How it showed.** A table with only a row store was created after the backup, and again after the restore. Its export was empty. The rows stay on the disk.

**Cause.** Name plates lie only in file stores.

**Fix.** Row stores have name plates too: files under `fedcat-tables/` on a disk, and a schema with the table id 0 in PostgreSQL. Each writer posts one before its first rows under a schema. That also finds a table with files that the API created, and whose collector had not run yet.

**Test.** `LaterDefinitionsIT.aLaterTableThatWroteOnlyItsRowStoreIsFoundByItsSuccessor`.

**Cost.** A process reads the plates once for each store and schema. In PostgreSQL each table has one more schema.
