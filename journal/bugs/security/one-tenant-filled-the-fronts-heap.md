# One tenant filled the front's heap

Date: 2027-01-07. Area: security. Status: fixed. Ids: N160.

Bug N160. Found by an independent test with a tenant's key, on the default secured set-up.

**How it showed.** A tenant made an empty table of 32,768 columns, renamed a column and loaded that version, again and again. After about 160 rounds the shared
front exited with `OutOfMemoryError`, and other tenants' loads failed.

**Cause.** The front kept the last export of up to 10,000 tables and versions, whatever their size. Nothing bounded the requests under way, or the replies that nobody read.

**Fix.** The kept exports are weighed, and share a sixth of the heap. A request is charged from its cut until its reply has left the process. A credential may hold
a twelfth of the heap and all together a third, and further requests get 503. A connection that sends requests ahead while its replies pile up is closed.

**Test.** `SnapshotsTest.theExportsOfManyVersionsAreNotAllKept` and `RequestMemoryTest`. The finder's script now passes, also when it reads no reply.

**Cost.** A table whose export was dropped is checked again at its next load. Some hundreds of concurrent loads of a table with thousands of lanes, under one credential, get 503s,
which Iceberg's clients retry. The sizes are estimates. A tenant with four credentials can still have the others refused, though it cannot end the front that way.
