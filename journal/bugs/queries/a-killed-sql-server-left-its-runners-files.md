# A killed SQL server left its runner's files

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N28.

Bug N28, caused by the fix of C8. Found by an independent test of security.

**How it showed.** When the server was killed during a long query, 70 MB sometimes stayed in the temporary directory for good.

**Cause.** The runner's serving thread saw its socket reset, and halted the process before the main thread had deleted the directory.

**Fix.** Both threads end the process through `RunnerMain.end`, which deletes first, and which only one can enter.

**Test.** `RunnerMainIT.aRunnerOutlivesSigtermAndDeletesItsDirectoryWhenItFails`.

**Cost.** None.
