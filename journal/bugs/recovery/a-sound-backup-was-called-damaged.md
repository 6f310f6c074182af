# A sound backup was called damaged

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N184.

Bug N184, which [the fix of N178](a-salvage-revived-the-lost-catalogs-rows.md) brought in. Found by an independent check of the promises.

**How it showed.** A node could not decode the snapshot of the build before that fix, and `backup restore` called that build's backup damaged. Such a catalog had no way forward.

**Cause.** The fix added bytes to each table, and kept the format's number.

**Fix.** Disks, snapshots and backups are at format 11. A backup of format 10 is restored, and a disk of that format is refused with the advice to use one.

**Test.** `BackupTest.aBackupOfFormat10IsRestored`.

**Cost.** An upgrade from format 10 goes by a backup, as from the earlier ones.
