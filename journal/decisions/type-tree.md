# Types are a sealed tree, and columns are scalar

Date: 2027-01-08. Area: catalog. Status: in use.

## The problem

`ColumnType` was a record with a `Kind`. A review counted 30 switches on that, 16 with a `default`, so a `list` would have compiled
unnoticed, and PostgreSQL would have made it text. Nested columns must work in every store and engine before any table may have one.

## The options

| Option | What it costs |
|---|---|
| Add `STRUCT`, `LIST` and `MAP` to `Kind` | Every switch needs a case that throws. Those cases then hide the work as well as a `default` did. |
| A tree whose `kind()` throws for a nested type | The compiler finds nothing. |
| **A tree in which only `ScalarType` has `kind()`, and `Column.type()` returns that** | About 50 files name `ScalarType` where they named `ColumnType`. |

With the last, no store or engine has a case for a nested type, and none can be handed one. To enable them, declare `Column.type()` as
`ColumnType`. The compiler then lists each place, and each gets a `ColumnType.Visitor`. No switch on `Kind` has a `default` now.

## What refuses a nested column

- `ColumnType`'s JSON creator reads only scalars, with the words of 3e28f9b0, since voters keep a refusal's text.
- `Column`'s constructor refuses one that did not come through JSON.

`ColumnType.parse` reads `list<T>`, `map<K, V>` and `struct<name: T>`, up to 32 deep. The text has no ids, so `numbered` gives them out in
Iceberg's order. A schema will need an encoding that has them, behind a format level: `ColumnPacking` has none, nor has JSON.

## What it breaks

Programs that build types with `parse`, `of` or `decimal`, and that ask `column.type().kind()`, compile as before. One that keeps a type in
a variable of `ColumnType` and asks that for its kind must declare it `ScalarType`. `ColumnTypeTest` has the bytes of every scalar.
