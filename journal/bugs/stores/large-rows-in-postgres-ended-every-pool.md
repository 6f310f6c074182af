# Rows of a megabyte in PostgreSQL ended every pool

Date: 2027-01-06. Area: stores. Status: fixed. Ids: E42.

Bug E42. Found by an independent test of the operator's tools.

**How it showed.** Two pools in a row, with heaps of 256 MB, ran out of memory on a lane of 200 rows of 1 MB.

**Cause.** A page ended at 4 MiB, but the driver fetched 128 rows at a time. The check after a staging, and a salvage, read 2,048 rows at once.

**Fix.** The server is first asked for the length of the largest row, and a fetch has as many such rows as fit a page. Checks and salvages
read in the same way, and inserts are sent a page at a time. With a heap of under 1 GiB, pages are smaller.

**Test.** `PostgresLongIT.theDriverFetchesNoMoreLargeRowsThanFitAPage`.

**Cost.** One more statement for each page that has text or binary columns, and fewer fetches for small rows; not measured.
