# Another inner field took a dropped one's place

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/61.

Found by an independent test of the fix for [inner fields](inner-fields-of-attached-tables-went-by-name.md).

**How it showed.** The owner of a followed table dropped `s.price`, and renamed `s.cents` to `price`. The price of an old row turned from 7 to 700.

**Cause.** `InnerFields.namesOf` falls back on the name for a field whose noted id is gone.

**Fix.** `InnerFields` refuses to guess which field is meant. `--map` settles it.

**Test.** `AttachedFieldsTest`. It fails on the sources from before the fix.

**Cost.** Such a table keeps its snapshot until it is attached again.
