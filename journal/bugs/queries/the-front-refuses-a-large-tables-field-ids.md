# The front refuses a large attached table's field ids

Date: 2027-01-09. Area: queries. Status: open. Ids: engines/71.

Left over when the front began to copy the files of small stores.

**How it showed.** An attached table of 256 MiB or more, whose field ids differ from the table's own, gets 422.

**Cause.** A snapshot has one id for a column, and readers use a name mapping only for files without ids. So either all attached files or all of the table's own must be copied.

**Why it stays open.** Both sides grow without bound, and copies are made again after each change of schema. Any engine's listing of columns would begin such a copy. That was not built. The refusal names the setting that raises the limit.

**Test.** The script `engines/71`.
