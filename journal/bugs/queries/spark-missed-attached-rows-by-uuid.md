# Spark missed attached rows under a filter on a UUID

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B33.

Bug B33. Found by an independent test of the operators' procedures.

**How it showed.** Through the front, stock Spark found no row for an id that an attached file had. It missed it in the owner's own table too.

**Cause.** Iceberg's Java reader compares the bounds of UUIDs as signed numbers, and the owner's files have such bounds.

**Fix.** The front refuses a table whose attached files have bounds or a dictionary for a `uuid` column, and names the plugins, which read it rightly. We may not change the owner's files.
See [the same fault in our own files](stock-engines-lost-moved-rows.md).

**Test.** `MisreadingsTest`, in its case for UUIDs.

**Cost.** Stock engines cannot read such a table at all.
