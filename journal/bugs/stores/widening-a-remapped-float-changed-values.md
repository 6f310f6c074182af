# Widening a remapped float changed values

Date: 2027-01-06. Area: stores. Status: fixed. Ids: B29.

Bug B29. Found by an independent review of schema changes.

**How it showed.** A float column was remapped onto a row store's field of doubles, and then widened. Two equal rows read 0.10000000149011612 and 0.1, by whether they had moved.

**Cause.** Readers rounded the field's doubles while the column was a float, and stopped afterwards. Only a log has marks that keep them rounding.

**Fix.** The catalog refuses to widen a float that was remapped in a row store or a file store which shows rows. It knows a remap by a field that was set after its source was attached.
Rounding by position was no option, since a correction may write a true double to an old position.

**Test.** `SchemaChangeTest.aFloatThatWasRemappedInARowStoreIsWidenedOnlyIfNoValueChangesUnasked`.

**Cost.** The catalog opens no store, so it also refuses if the field holds only floats. The error gives the way on: one alter that remaps and widens.
