# Every user of the machine could read spilled rows and a node's data

Date: 2027-01-06. Area: security. Status: fixed. Ids: C11.

Bug C11. Found by an independent test of security.

**How it showed.** A query that spilled left its rows in files of mode 644, in a directory of mode 755. A node's data directory, which holds
the tables' definitions, the grants and the keys' hashes, had mode 755 too.

**Cause.** DuckDB and the node made their directories with the process's umask.

**Fix.** DuckDB spills below a private directory of the process, `SpillDirectory`. The DuckDB that writes `--parquet` files, which could have
spilled into the working directory, may not spill. A node takes all permissions but its owner's from its data directory at every start, so
an older directory is mended too. If the directory belongs to another user, as the root of a volume may, it does that to each entry in it.

**Test.** `SpillDirectoryTest`, and `DataDirectoryTest.noOtherUserCanReadANodesFiles`.

**Cost.** A tool that read a node's files through its group must now run as the node's user.
