# A secured node does not start if its named pipe is removed

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: suspects/86.

Found by an independent test of the fix for a `--config` that is a pipe.

**How it showed.** A script wrote the configuration into a named pipe, and removed the pipe. The node had read it all, and ended with exit code 2 and `there is no file`. Release `e5eb667c` does the same.

**Cause.** `ConfigFile.isPipe` looked at the path after the read, and took a missing one for a regular file, which `follow` then read again.

**Fix.** `ConfigFile.open` notes the kind of file once, before the first read.

**Test.** `ConfigFileTest` fails if the kind is noted after the read. The script that showed the bug passes, and so does its control.
