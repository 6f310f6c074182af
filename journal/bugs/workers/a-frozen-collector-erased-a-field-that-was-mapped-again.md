# A paused collector erased a row store's field that a remap had brought back

Date: 2027-01-09. Area: workers. Status: fixed. Ids: rows/05.

**Found by** an independent test of rows.

**How it showed.** Queries that had just answered failed, and the values were gone.

**Cause.** The collector needs no claim because what a retention lets go is never needed again. A remap breaks that for fields.

**Fix.** It drops only the fields that are reserved for a dropped column, which no remap can name. Refusing the remap instead would have needed a new rule in the catalog, and would still lose the values of a mistaken one.

**Test.** `CarefulCollectorIT.aFieldThatARemapBringsBackDuringARoundKeepsItsValues`.

**Cost.** A field that was remapped away, or whose name was chosen by hand, keeps its values until its rows leave the row store, and its SQL column for good.
