# Trino was denied a table with a capital in its name

Date: 2027-01-06. Area: queries. Status: fixed. Ids: E27.

Bug E27. Found by an independent test of the engines.

**How it showed.** With `read` on `Sales`, Trino listed `orders`, but a query failed with `expected a grant of read on sales.orders`.

**Cause.** The connector tries the name in lower case first, and looked in the list of tables only if that table was unknown. The catalog checks the grant first.

**Fix.** It looks in the list after a denial too, and passes the denial on only if the list has no such name.

**Test.** `TrinoLongIT.aLongQueryTakesAPinAndThenNeedsNoCatalog`, whose namespace now has a capital.

**Cost.** A denied query lists the tables once.
