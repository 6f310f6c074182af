# A relocated later table was in no export

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: operator/08.

Found by an independent test of the operator's tools, at 59b5f621.

**How it showed.** The file store of a table from after the backup was relocated as the guide says, and the catalog was lost before any worker ran. The table was created again, and its export was empty.

**Cause.** The guide left `fedcat-tables` out of the copy, and only the next writer or collector posted a name plate.

**Fix.** `table relocate` posts it, and the guide copies that directory too.

**Test.** `LaterTableIT.itIsFoundRightAfterARelocation`.

**Cost.** One more write for a relocation.
