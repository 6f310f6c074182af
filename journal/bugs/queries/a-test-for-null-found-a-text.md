# A test for null found a text

Date: 2027-01-08. Area: queries. Status: fixed.

Found by an independent test of other writers' files.

**How it showed.** In an attached file that PyArrow had written without a dictionary, `WHERE s IS NULL` gave rows whose `s` was `'a'`, with a null in its place. So did `IS DISTINCT FROM` and `coalesce`.

**Cause.** DuckDB 2.0.0 skips a page by the bounds in its header, and reads a skipped page as nulls. It skips a page that has one text and some nulls if that text fails the filter, although a null passes.
26 kinds of filter, join and top-N on eight types showed it only for `string` and `binary`, and only for filters that a null passes. fedcat's own pages have no bounds.

**Fix.** A mended footer cannot help, since the bounds are in the pages, and finding such pages would mean reading them all. So `NullTests` hides an attached text column behind a volatile expression
whenever the trial plan has a filter that could reach it, unless that is a comparison with a constant. DuckDB then filters after its reader.

**Test.** `AttachedTableIT.aTestForNullFindsOnlyTheNullsBesideOneText` and `anOrderWithNullsFirstFindsOnlyTheNullsBesideOneText`.

**Cost.** Such a query skips no row group of an attached file by that column. It was not timed. A file that a query names itself, as in `FROM 'x.parquet'`, is [guarded in another way](a-filter-on-a-local-parquet-file-gave-nulls.md).
