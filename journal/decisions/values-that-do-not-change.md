# Values that do not depend on where or how fedcat runs

Date: 2027-01-05. Area: queries. Status: decided.

> **Question.** How do we keep the time zone, the locale and lenient parsers from changing a value?
> **Choice.** fedcat's own processes pin their defaults. Code that runs in other JVMs avoids the defaults or refuses. Text has one strict grammar.
> **Deciding fact.** The wrong hours came from inside a library, where no check of our own code could have seen them.
> **Status.** Built. Tested on the local stores under three locales and zones, and through the launcher with an empty environment.

## The problem

An independent review saw `fedcat sql` print nine hours of 2027 an hour off in New York, a correction save U+FFFD under cron, `"5d"` read
as a double, and a truncated export exit with 0. Each was an instance of a class, so we wrote tests for the classes first.

## Time zones and locales

DuckDB's JDBC driver turns a timestamp into the JVM's local time and then guesses the offset back. In the hour that repeats, nothing can undo that.

| Option | Verdict |
|---|---|
| Read the microseconds themselves | Chosen for columns. The driver has no public way to them inside a struct |
| Reach the driver's vectors by reflection | Reasoned only: exact, but it needs about eight private members |
| Wrap each query in casts | Reasoned only: it needs a parser for DuckDB's nested type names, and rewrites the user's query |
| Pin the JVM to UTC and a fixed locale in each `main` | Chosen too. It also covers libraries that we have not read |

In a JVM that is not pinned, a nested timestamp is an error unless the zone has a fixed offset. So are nested timestamps before the year 1
and in twenty days of October 1582, which `java.sql.Timestamp` confuses.

The search for more cases found two. `%d` writes a locale's own digits, and we used it in SQL and in a file's name. And the DuckDB that reads
and compacts files took its zone from `TZ`, which shifted timestamps that a file holds without a zone.

Error Prone already fails the build on the default charset, the default zone and case folding without a locale. Its `DefaultLocale` check is
still off. It would flag the `%d` of most error messages, where other digits do no harm. Use `%s` in text that a machine reads.

## Text without a locale

The JVM decodes arguments before `main` runs, so only the launcher can mend that: it sets `LC_ALL=C.UTF-8` if the locale is ASCII or
not installed. A working locale, such as Latin-1, is left alone, since its user types in it. An argument that still holds U+FFFD is refused.

## Strict conversions

A property test mistypes valid text of each type, and demands a refusal or the value that an independent reader gives. A second one prints
random values as CSV and JSON and reads them back. Two conversions still round, in the same way in every store:

- A number becomes the nearest float or double.
- A producer's record with nanoseconds is cut to microseconds. `Instant.now()` gives nanoseconds on Linux, so refusing them would stop the lanes
  of ordinary producers, and no widening could start them again. `fedcat ingest` and `correct` do refuse them, since nothing has been written yet.

## Nested fields

A log's field `route.origin` could be refused or made to work. The catalog cannot tell a path from a key that holds a dot, so it could not refuse
one without the other. The key of that exact name wins, and the path is tried after it. A misspelt field still reads as null, as any missing key does,
so `remap-column` samples the source and warns.

## What we guessed wrong

- That DuckDB would count Buddhist years under a Thai locale. With `LANG=th_TH.UTF-8` it kept the Gregorian calendar, so we removed the setting that we had added.
- That DuckDB's time zone could be given among the connection's properties. It refuses that, so it takes a `SET`.
