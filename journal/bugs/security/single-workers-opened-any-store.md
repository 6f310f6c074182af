# A single worker copied another tenant's log

Date: 2027-01-06. Area: security. Status: fixed. Ids: C20.

Bug C20. Found by an independent test of queries.

**How it showed.** Under `up --secured`, a tenant defined a table on another's log. The pool and the SQL server refused it. The operator ran
`fedcat mover` on the table that did not move, which copied the rows into the tenant's files, and the tenant read them there.

**Cause.** Only the three services needed a list of locations. Single workers, the operator's commands and the plugins open stores with their
own rights too, but obeyed a list only if one was set, and `up --secured` set none in the shell.

**Fix.** `AllowedLocations.requiredFrom` is the one rule: for a secured catalog, whatever copies, deletes or serves rows for others does not
start without a list. That now includes the six single workers, `salvage`, `backup check`, `accept` and `discard`, which all take
`--locations`, and both plugins. Spark's executors obey the driver's list. `up --secured` exports `FEDCAT_LOCATIONS_FILE`, which counts only for
a secured catalog, so a plain `up` still works in that shell. `sql --local`, `verify`, `ingest` and `correct` obey a list if there is one.

**Test.** `SqlServerIT.singleWorkersAndTheOperatorsCommandsNeedAListToo`, `AllowedLocationsTest.onlyASecuredCatalogNeedsAList` and
`AllowedLocationsTest.theShellsFileCountsOnlyForASecuredCatalog`.

**Cost.** Scripts that run those commands on a secured catalog, and Trino and Spark, need a list; `*` gives the old behaviour. In the shell of
`up --secured`, a table outside `DIR/locations` needs its entry before it can be written or read. Speed was not measured.
