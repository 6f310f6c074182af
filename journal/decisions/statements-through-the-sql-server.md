# Statements through the SQL server

Date: 2027-01-08. Area: queries. Status: decided.

**The problem.** `UPDATE`, `DELETE` and `INSERT` needed a process that reaches the catalog and every store. An application with JDBC could only read.

**Choice.** A runner calls `Statements` with its caller's client, its sandboxed engine and cuts that are checked against `--locations`. So the catalog checks `edit`, and a statement's query can read no more than any other.

- **`DoGet` never changes rows.** Clients may fetch a ticket twice, and a new runner repeats recent tickets to warm up.
- **Parameters are filled in by DuckDB's parser,** in the query that the statement becomes. That query lists its columns in the table's order, so each `?` is first numbered. Filling them in with the statement's own tokenizer would have been shorter,
  but any disagreement with DuckDB about where a string ends would have made a value into SQL.
- **A bare parameter in `VALUES` is cast to its column's type.** DuckDB infers none in a query, and JDBC cannot bind without one.
- **A batch of plain `INSERT ... VALUES` is one commit.** Other batches commit row by row, since each run must see those before it.

**A wrong guess.** I expected JDBC 18.3.0 to send `PreparedStatement.executeUpdate` as an update. It sends only `Statement`'s calls and batches that way, and runs every other prepared statement as a query. So `GetFlightInfo` of a prepared statement runs it, and
answers with no endpoint. That driver then reports -1 rows, whatever the server says.

**`fedcat sql --server`** first ran statements in its own process, since Flight SQL's reply has no place for the version that it prints. It now sends them as an action of fedcat's own, and exits with 4 if the outcome is unknown.
Other clients must say that they [expect no rollback](../bugs/queries/a-rollback-left-the-rows-deleted.md). ADBC was not tried.

## Figures

`fedcat sql "DELETE FROM t WHERE id = ..."` as a whole command, on 100 million rows with random keys in local files. It had 8 cores of a busy machine.

| Way | Seconds |
|---|--:|
| In its own process, as before (3 runs) | 3.9 to 4.3 |
| On the server: its first two | 2.5 and 2.1 |
| On the server: the next eight | 1.3 to 1.5 |
| `SELECT 1` on the server (3 runs) | 1.2 to 1.6 |

The target of 1 s is missed, and what is left is nearly all the start of the client's JVM with gRPC and Arrow. Half of the eight ran with C1 and the serial collector, which changed nothing.
