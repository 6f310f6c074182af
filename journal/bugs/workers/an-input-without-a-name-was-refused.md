# An input without a name was refused

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/31.

Found by a review of the listing that loads and ingests share.

**How it showed.** `fedcat load TABLE /dev/stdin` failed if standard input was a deleted file, as a shell's long here-document is. An ingest failed likewise once it used that listing, as an independent test of that change also found.

**Cause.** The listing resolves links, and such a file has no path.

**Fix.** It is read like a pipe.

**Test.** `InputsIT.aDeletedFileIsReadThroughItsDescriptor`.

**Cost.** None.
