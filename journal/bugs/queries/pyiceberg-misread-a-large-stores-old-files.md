# PyIceberg misread a large store's old files

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/70.

Left over when the front began to copy the files of small stores.

**How it showed.** After a column was added to a store of 256 MiB or more, PyIceberg let the earlier rows pass `n != 5`.

**Cause.** For a file that lacks the field, PyIceberg evaluates the filter once, in Python, where `None != 5`. It binds a filter on a widened field to the file's narrower type.

**Options.** By its source, no metadata helps: its evaluators of metrics never skip a file for `!=`, and a partition's value or a default goes through the same comparison.
[Planning in the front](stock-engines-keep-faults-of-their-own.md) failed. Copies at any size would write forty terabytes for an added column.

**Fix.** The front refuses PyIceberg while it lists such a file, unless it sends `fedcat-old-files: allow`. `fedcat folder --rewrite` writes these files again, which ends the refusal, and also Polars' errors on them.
Attached files can be rewritten only by their owner.

**Test.** `test_refused.py`, `test_old_files_that_are_too_large_to_copy`.

**Cost.** PyIceberg's sound scans of such a table need the header. For Python callers, a new front reads the footers of a large store once if its manifests cannot tell, as for a struct.
`--rewrite` rewrites every file from before an added column.
