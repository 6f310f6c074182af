# A widening showed another column's values

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N121.

Bug N121, a gap in the fixes of E9, E39 and N104. Found by an independent test of those fixes.

**How it showed.** An ingest's record was still unpublished when its column was dropped, a float of the same name was added, and that was widened. The new column showed the old one's value.
A column that a restore had brought back likewise showed its successor's value once it was widened, or once its log was attached again.

**Cause.** Readers hide what an ingest sent for another column, unless the field was set on purpose. A widening and a second attachment set the field just as a remap does,
because they too must refuse work in flight. So nothing told them from one.

**Fix.** Both now keep in the field when and how its name was chosen, as `kept_from`. Readers go by that, and so does a salvage when it asks which columns a lost catalog knew.

**Test.** `LogStoreContract.onlyARemapShowsWhatAnIngestSentForAnotherColumn`, and `LogSourceTest.recordsThatComeBackReadAsTheyDid`.

**Cost.** Such a field has two more flags and one more number in [binary cuts](../../../model/README.md#binary-cuts), snapshots and backups, and one more key in JSON. Other fields are encoded as before.
Fields that an earlier release widened have no `kept_from`, and read as they did.
