# The guide to purges said to erase metadata that the table needs

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/45.

**Found by** an independent test of the fixes to recovery.

**How it showed.** After an operator had erased a former location's metadata, every query failed.

**Cause.** A new sentence of the guide. Snapshots go on naming manifests there.

**Fix.** The guide says that it must stay until the table is dropped. A bound of an erased row may so stay there, which the script still shows.

**Test.** `harness/known-issues/recovery/45-erasing-what-a-purge-cannot-reach-breaks-the-table.py`.

**Cost.** None.
