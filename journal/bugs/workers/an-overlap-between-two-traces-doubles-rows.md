# An overlap between two traces doubles rows

Date: 2027-01-09. Area: workers. Status: open. Ids: inputs/78.

Found while mending [a reordered ingest](a-reordered-ingest-doubled-its-rows.md).

**How it shows.** An ingest without `--id` fails after 50,000 rows. Another input has only a hundred of those, and writes them again.

**Cause.** A note has hashes of at most 512 rows, and these lie between two of them.

**Attempts.** A small file of the failed ingest's own directory is refused by its path, as `RepeatedInputsIT.aSmallFileOfADirectoryWhoseIngestFailedIsRefused` shows. That does not reach rows that were copied elsewhere.
To know every row, and not refuse inputs of millions by chance, takes about six bytes a row. That is 300 KB through Raft for each batch, and a table need not have a file store for them. It was not built.

**Test.** `harness/known-issues/inputs/78-an-overlap-between-two-traces-doubles-rows.py`.
