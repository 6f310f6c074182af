# Polars fails on a large store's old files

Date: 2027-01-09. Area: queries. Status: open. Ids: engines/20.

Left over when the front began to copy the files of small stores. Independent tests of the engines added the structs.

**How it shows.** In a store of 256 MiB or more, Polars fails on a decimal that was widened, and under `is_null()` of a struct that was added or got a field. It gives an error, and no wrong rows.

**Cause.** It does not cast a file's narrower decimal, and tests a filter on a struct against the statistics of the fields that the file has. It fails alike on a plain Iceberg table.

**Fix, in part.** `fedcat folder --rewrite` ends those errors. But it passed over a file that lacked only a list or a map inside a struct, so there the error stayed for good. It now writes those files too.
If the new field is a list of structs, they then hold nulls for which PyIceberg is refused, as in a small store.

**Why the rest stays open.** No metadata changes a file's own types. A copy does, but that is unbounded work after each change of schema, for which every Python caller would wait, also one that reads other columns.

**Test.** `test_refused.py`, `test_a_rewrite_gives_polars_a_list_that_was_added_to_a_struct`, and for the rest the script `engines/20`.
