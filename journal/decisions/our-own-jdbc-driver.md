# Our own JDBC driver

Date: 2027-01-10. Area: queries. Status: in use.

## The problem

Arrow's JDBC driver 18.3.0 [repeated a batch for an empty one](../bugs/queries/jdbc-repeats-a-batch-for-an-empty-one.md), [ran a batch without parameters once](../bugs/queries/jdbc-runs-a-batch-without-parameters-once.md),
[stored a date as a number](../bugs/queries/a-bound-date-became-a-number-or-a-time.md) and [saved an update that it reported as failed](../bugs/queries/jdbc-saves-an-update-that-is-run-as-a-query.md).
It also accepted `rollback()`, rounded a `BigDecimal`, and ignored a large `setMaxRows`. `JdbcDriverIT` shows that it sends the same bytes for programs that mean different things, so no server can run both rightly.
The server had grown three properties and six refusals for its parameters, and each test found another case.

## The options

| Option | Outcome |
|---|---|
| More refusals by value | They cannot see the four bugs |
| PostgreSQL's protocol | In an earlier trial, pgjdbc 42.7.7 also saved an update that was run as a query |
| A driver on Flight's own client | Not built. We estimate 15 MB, and results would keep Arrow's types. It would need its own TLS settings, and all of `DatabaseMetaData` at once |
| **A wrapper of Arrow's driver** | Chosen. Its TLS, credentials and listings stay. The jar has 33 MB, of Arrow's 45, so the release's limit rose from 140 to 170 MB |

The wrapper trusts Arrow's driver only with text parameters and plain values. It keeps parameters and batches itself, and knows a statement's kind before it runs. [engines/README.md](../../engines/README.md#the-jdbc-driver) has the protocol.

## Smaller choices

- **Arrow's bare driver still answers queries without parameters,** so tools that only read keep working. That is why `JdbcValues`, `fedcat-jvm-zone` and `fedcat-read-times` stay: without them it would read wrong dates.
  `Midnights`, the three `fedcat-bound-*` properties and the search for casts are gone.
- **Java's ADBC loses parameters and `bulkIngest`,** since [its `prepare()` looks the same](../bugs/queries/adbc-runs-the-text-that-it-prepared-before.md).
- **A `Timestamp` is sent as both a clock's reading and an instant.** JDBC has one class for both, and only the server knows the placeholder's type. If that is unknown and the two differ, it is refused.
- **`getObject` gives the classes of `java.time`.** A `java.sql.Time` has no microseconds, and a `Timestamp` lacks the hours that its zone skips. The older getters check that their value converts back.
- **An earlier server is refused.** It would announce a text parameter, and store `TEXT:abc`. The driver knows it by its lack of types, at no cost in calls. That server in turn cannot parse a new handle.

## What we guessed wrong

- That Arrow's `getObject` gives a plain value. For a list it gives a view of a batch that the next row may replace.
- That Arrow's exceptions have the server's message. A refused `prepareStatement` says only `while preparing SQL`.
- That a cancelled statement can run again. Arrow never lowers its flag, so the wrapper does.
- That closing a connection closes its listings. It throws `Memory was leaked` instead.
- That the server's message can say how much of a batch was saved. [A killed server sends none](../bugs/queries/a-jdbc-batch-that-lost-its-server-counted-nothing.md).

## Tests

`OwnJdbcDriverIT` writes extreme and random values of every type through parameters and through literals, in four zones, and compares the tables with `fedcat sql`. `DifferentialLongIT` binds every constant through the jar, with no casts.
No speed was measured. Dates and times travel as text, which must cost more than Arrow's numbers.
