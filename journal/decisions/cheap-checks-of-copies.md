# Cheap checks of copies, and one plan less

Date: 2027-01-08. Area: queries. Status: decided.

## The problem

[Each query checks its local copies again](../bugs/queries/a-copy-was-trusted-for-30-seconds.md). That reads every byte of the needed columns, also of row groups that DuckDB then skips, and passes each file through two threads.
DuckDB verifies nearly all that it reads anyway, since each of fedcat's pages is a Zstandard frame with a checksum. The roofline is to read only what it does not verify.

## Options

| Option | Outcome |
|---|---|
| Remember a check for 30 s | Built earlier, and withdrawn: it misses a change that sets no time. |
| A checksum through a mapping | Not built. It still reads every byte, and Java 17 cannot unmap. |
| **A seal:** checksums of the footer and of each page's header, taken from checked bytes | Chosen. A query reads about 40 bytes of each page. Any part that is not whole frames with checksums is sealed whole, and an attached file gets no seal. |

Damage inside a page now makes DuckDB fail. After any failure the query's copies are checked in full. If one had to be mended and no row has been given, the query starts over on the same cut.
A stream that has already given rows fails instead, and the next query succeeds. 3e28f9b0 would have mended it beforehand.

**One plan less.** A query was prepared only to learn its columns and its errors, and then planned again to run. The trial plan shows the errors, and the running query has its columns. So it is now prepared only if the trial failed,
or if a caller asks for the columns before the first row. The SQL server does not.

## Each change's own gain

Five queries like Tidewater's on two million rows in 16 cached files, from Java, in the sandbox, on four busy cores. The variants took turns in one JVM, 60 queries each, after one round of warming up. Answers were not checked here.

| Processor time a query, in ms | Four rounds | Mean |
|---|---|--:|
| Full checks | 31.7, 29.2, 28.8, 33.8 | 30.9 |
| Seals | 24.8, 29.3, 30.8, 30.7 | 28.9 |
| Seals, and one plan less | 23.2, 26.3, 32.3, 27.2 | 27.3 |

Each step is smaller than the noise on a table this small. Checking the seals took 0.5 to 1 ms a query. The other fixed costs were 2 ms to parse, 1 to connect, 3 for the trial plan and 2 for the view.

## A wrong guess

A test that only compared answers after flipping a bit in each of a page's first bytes passed with the seal's check removed: those flips were harmless, or made DuckDB fail. It now also demands that the copy is mended.
