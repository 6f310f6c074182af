# A purge passed rows that a restore kept

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/65.

**Found by** a second independent test of the operator's tools.

**How it showed.** It said that the row was erased, but the row store still had it, and the export wrote it out.

**Cause.** It searched only below the ends of the lanes.

**Fix.** It is stuck while a row store keeps anything.

**Test.** `PurgeIT.itIsStuckWhileARestoreKeepsRows`.

**Cost.** None.
