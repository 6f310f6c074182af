# The checksums of an attached file's pages were ignored

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B15.

Bug B15. Found by independent tests of the stores and of the known weaknesses.

**How it showed.** With one bit flipped in a file that Spark had written, `Santos` read as `Cantos`, and `verify` exited with 0.

**Cause.** `CheckedFile` checked nothing in a file without our own checksums, although Iceberg's writer gives each page a CRC.

**Fix.** `CheckedFile` reads such a file through `ForeignPages`, which walks the page headers of each column that is read and checks every CRC. All of fedcat's readers go through it: DuckDB, the copies of remote files, both plugins and `verify`.

**Test.** `ForeignPagesTest`.

**Cost.** DuckDB's queries read the attached columns twice more, and the plugins read a page at a time. Not measured. A remote file is copied whole, so damage to any of its columns fails a query.
