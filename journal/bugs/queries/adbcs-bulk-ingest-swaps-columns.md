# ADBC's bulk ingest swapped columns

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/69.

**Found** by an independent test of the clients and connectors.

**How it shows.** `bulkIngest("n.t", APPEND)` is given the vectors `id`, `destination` and `origin`, for a table of `id`, `origin` and `destination`. It succeeds, and the two values are swapped.

**Cause.** The driver prepares an `INSERT ... VALUES` with no list of columns. `Parameters.constantsOf` takes the vectors by place, although their names are those of the table's other columns.

**Fix.** An `INSERT` of bare parameters without a list of columns is refused if a vector has the name of another column than the one in its place. It is not reordered, since the same call may come from SQL that means the places.

**Test.** `StatementsIT.valuesThatAreNamedAsOtherColumnsAreNotTakenByPlace`.

**Cost.** One more cut for each such call.
