# Nanoseconds beside split bytes failed a query

Date: 2027-01-09. Area: stores. Status: fixed.

Found while fixing again/04.

**How it showed.** A query failed if it needed both nanoseconds and a decimal in `BYTE_STREAM_SPLIT` from one attached file.

**Cause.** Such a file is decoded in Java, and only SQL could convert nanoseconds.

**Fix.** The Java decoder cuts them off in the same way, at any depth. It also passes over inner fields that no column reads, which had failed too.

**Test.** `AttachedFieldsTest.aDecimalInSplitBytesIsRead`.

**Cost.** A query still fails, and says why, if it also needs a struct none of whose fields that file has.
