# A change of the definition hid a forgotten relocation

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/85.

**Found by** the author of the guard, from its code.

**How it showed.** After a catalog has gone back over a relocation, its workers stop. Once the table's definition has changed at a later version, they go on at the old location.

**Cause.** The notice there is compared with the id of the table's schema, which any such change raises.

**Fix.** The notice at the old location holds until a later note there says that the source has arrived again. `fedcat table relocate` posts that note. After a relocation back through the bare API, the first worker finds it in the table's history, and posts the note.

**Test.** `ForgottenWritesIT.aForgottenRelocationStopsTheWorkersAtTheOldLocation` and `aSourceThatIsRelocatedBackIsNotTakenForAForgottenOne`.

**Cost.** If a source is relocated back through the bare API, and no worker runs within the retention, its workers stop until the command confirms the location. The error says how.
