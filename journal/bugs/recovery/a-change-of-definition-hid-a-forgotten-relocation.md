# A change of the definition hid a forgotten relocation

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/85.

**Found by** the author of the guard, from its code.

**How it showed.** After a catalog has gone back over a relocation, its workers stop. Once the table's definition has changed at a later version, they go on at the old location.

**Cause.** The notice there is compared with the id of the table's schema, which any such change raises.

**Fix.** None yet. A notice that held for good would stop a table that is rightly relocated back through the API. The catalog would have to record when each source got its location.

**Test.** `harness/known-issues/recovery/85-a-change-of-definition-hides-a-forgotten-relocation.py`.

**Cost.** None.
