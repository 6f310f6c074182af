# A signal to the SQL server and its runners ended queries without their grace

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N86.

Bug N86. Found by an independent test of the operators' procedures.

**How it showed.** SIGTERM to the server's whole process group, as a service manager sends it, failed running queries at once, where they are promised 20 seconds.

**Cause.** Each runner obeyed the signal itself.

**Fix.** A runner ignores SIGTERM and SIGINT. It still ends as soon as its server does.

**Test.** `RunnerMainIT.aRunnerOutlivesSigtermAndDeletesItsDirectoryWhenItFails`.

**Cost.** Only SIGKILL ends a single runner from outside.
