# Flink found another row for a time

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/52.

Found by an independent test of the clients and connectors.

**How it showed.** Through the front, Flink answered `WHERE opens = TIME '01:02:03.5'` with the row of 01:02:03, and missed the right one. It does so on a plain Iceberg table too.

**Cause.** Flink takes the column for a TIME(0), and the filter's constant loses its fraction. Iceberg's type has no precision that the front could change. `MisreadValues` counted only times finer than milliseconds.

**Fix, in part.** Flink is refused a table in which a live time has any fraction. The notes and names of earlier files were made under the narrower rule, so new ones carry the mark `all`.
The front reads the column of unmarked files, up to 256 MiB of them, and beyond that refuses Flink unread, so that no other engine waits. A merge encodes unmarked files again.

**What remained.** If the table holds only whole seconds, that constant still finds 01:02:03. The front never sees the constant, so it could only refuse Flink every table with a time.
That [refusal by value](../../runs/refusals-by-value.md) was built, and failed the sound queries of such a table too.

**Planning in the front was tried,** to see the constant. A proxy set `scan-planning-mode=server` in the table's reply. For `TIME '01:02:03'`, Flink then sent the filter. For `TIME '01:02:03.5'` it sent
`"filter":true`, as for no filter, so the front would have to list the same files as for a query that must get the row. In the same run, `SELECT opens = TIME '01:02:03.5'` was false for the row that `WHERE` let pass.
The script shows the fault on a table that Flink wrote itself.

**Fix of the rest,** on 2027-01-10. Flink is refused every table with a `time`, at any depth, by its schema. A sound query takes the hint, which is better than a wrong answer by default.
The search for a fraction now only makes the message exact, and could go. Writers must go on noting one, since a front of an earlier release believes the mark `all`.

**Test.** `LaggingExportIT.flinkIsRefusedAnyTableWithATime`.

**Cost.** Tables with a time need the hint in Flink. A new front reads the footers of a table's unmarked files, if it has a time or a list of structs.
