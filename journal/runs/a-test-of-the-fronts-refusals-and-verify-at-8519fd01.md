# A test of the front's refusals and of verify at 8519fd01

Date: 2027-01-09. Area: testing. Status: past.

An independent test of a4fd9f32, bb83f54d and 8bab72b0, with PyIceberg and Polars on local files and a catalog of one node. It had about 20 tables for the front, with limits for copies of 0, 1 and 256 MiB,
and 6 histories for `verify`. It injected no faults, and saw no wrong answer without an `allow` header. 87f21027 was read, but not run.

**Finds.** Each showed twice, and passes its control.

- engines/80: [a misfit list fails the whole table](../bugs/queries/a-misfit-list-fails-the-whole-table.md).
- engines/81: [verify fails a log that returns past its discard](../bugs/queries/verify-fails-a-log-that-returns-past-its-discard.md).
- engines/82: [a busy table is refused for a dead null list](../bugs/queries/a-busy-table-is-refused-for-a-dead-null-list.md).

**What held.**

- Null lists were refused when ingested, updated, loaded, attached, added as inner fields, or written by b23ec63d. Deleting them ended the refusal, also among 300,000 rows.
- Null parents, added lists and maps of structs, renames, and a table of 134 columns were served. So was an attached table with an absent column.
- Large stores with old files were refused, also after a fold, and answered rightly after a rewrite or a move.
- `verify` passed detached row stores after corrections, hand-offs and keying, and logs that returned under new names.

**Leads,** each seen once.

- A cache above the limit gets PyIceberg refused once a `list<string>` is added. A file store above the limit does not.
- In a large store, a list of structs that is added inside a struct gets PyIceberg refused, though it reads those files rightly. `--rewrite` does not end that.
- In a large store, Polars fails `is_null()` of an added struct that has only a list.

**Not tried.** Purges, Flink's times, a second change of schema over one cached file, and `verify` in quarantine or after a real loss.
