# A unique field's key could be guessed

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: B30.

Bug B30. Found by an independent review of schema changes.

**How it showed.** A producer sent `price__v3` before version 3. The column that was then added read 42 in a row that had existed, and null after a hand-off.

**Cause.** A unique field has no mark, and relies on no earlier record having its key. The key was made of the name and the version, so anybody could foresee it, and two catalogs on
one log could both choose it.

**Fix.** The key also has a salt, which the catalog derives from its own id and the id of the request. The rule that kept later keys out of mappings is gone, and so is that assumption in
the promises. `bench` and `torture` give a salt of their own, so that their models know the key.

**Test.** `SchemaChangeTest.nothingInTheCatalogTellsTheKeyOfALaterUniqueField`.

**Cost.** Such keys are 17 characters longer, in every record. Existing keys stay.
