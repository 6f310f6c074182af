# A secured node does not start if its named pipe is removed

Date: 2027-01-09. Area: catalog. Status: open. Ids: suspects/86.

Found by an independent test of the fix for a `--config` that is a pipe.

**How it showed.** A script wrote the configuration into a named pipe, and removed the pipe. The node had read it all, and ended with exit code 2 and `there is no file`. Release `e5eb667c` does the same.

**Cause.** `ConfigFile.isPipe` looks at the path after the read, and takes a missing one for a regular file, which `follow` then reads again.

**Fix.** None yet. The kind of file could be noted before the first read.

**Test.** `harness/known-issues/suspects/86-a-named-pipe-that-is-removed-stops-a-secured-node.py`.
