# A struct's field in another case became null

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/01, inputs/26.

Found by an independent test of loads and ingests.

**How it showed.** The JSON text `{"shipName": "Aurora"}` for the field `shipname` stored a null, in a load, an ingest, a correction and a statement.

**Cause.** `NestedJson` skipped a field unless its case matched, and `NestedValues` then accepted the name in any case.

**Fix.** Both ask the caller's `OtherFields`. A log's records still match case.

**Test.** `InputsIT.jsonTextNamesAStructsFieldsInAnyCase`.

**Cost.** None.
