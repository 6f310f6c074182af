# An attached decimal in split bytes failed every query

Date: 2027-01-09. Area: stores. Status: fixed. Ids: again/04, K46.

Found by an earlier check of the promises.

**How it showed.** A file with a decimal in `BYTE_STREAM_SPLIT` was attached, and could not be read.

**Cause.** DuckDB decodes that encoding only for floats.

**Fix.** Such a file goes through the decoder that loads use, and the front serves a converted copy.

**Test.** `AttachedFieldsTest.aDecimalInSplitBytesIsRead`.

**Cost.** Such files are read through Java. [Nanoseconds in them](nanoseconds-beside-split-bytes-failed.md) were mended later.

**A struct without any of its fields** was refused in such a file at first. The decoder now takes its nulls from one of the fields that the file does have. The same test covers it.
