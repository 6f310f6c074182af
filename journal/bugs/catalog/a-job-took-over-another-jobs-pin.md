# A job took over another job's pin

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: B12.

Bug B12. Found by an independent test of the catalog and its clients.

**How it showed.** A Python job slept through its pin's expiry, and another job used the name. The first then read another version than it had pinned, renewed the other's pin, and released it.

**Cause.** A pin was known only by its name, which can come back.

**Fix.** Each pin gets a `token`, from a counter that a restore raises. `NAME@TOKEN` serves wherever a name does, and means only that pin. The Python client sends that form in renewals and releases, and in a cut that is given a held pin's `name`. The Java engines draw their pins' names at random.

**Test.** `HorizonTest.aPinsReferenceMeansNoLaterPinOfItsName`, and `test_a_pin_that_has_expired_is_not_taken_for_a_later_one_of_its_name` in Python.

**Cost.** A pin can no longer be taken under a name that ends in `@` and a number. Pins have one more field.
