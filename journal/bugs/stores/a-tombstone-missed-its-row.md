# A tombstone missed its row, or took another

Date: 2027-01-09. Area: stores. Status: fixed. Ids: keyed/16, keyed/26, leads/04.

Found by an independent test of keyed tables.

**How it showed.** A key in braces or in JSON's quotes deleted nothing. The text key `{"id":"b"}` deleted the row `b`. Keys at `order.id` and `item.id` could not be named.

**Cause.** The key's form was chosen by its first byte, and its fields were named only by the paths' last parts.

**Fix.** A key is JSON only if all of it parses. Its fields may be named as the columns or the paths too. If it could also be the column's own text, that reading wins where the table has or had such a row, unless that row's producer wrapped its key.

**Test.** `ChangeStreamsLongIT.aTombstoneFindsItsRowHoweverItsKeyIsWritten` and `aTombstoneMayNameTheKeyColumns`.

**Cost.** A publisher also reads the record's key if the table's is one string.
