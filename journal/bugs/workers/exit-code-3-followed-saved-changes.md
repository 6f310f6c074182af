# Exit code 3 followed saved changes

Date: 2027-01-06. Area: workers. Status: fixed. Ids: B10.

Bug B10. Found by an independent test of the known issues.

**How it showed.** An ingest that met an unknown column in its second batch, and a file of corrections of which one was missed, exited with 3, "Nothing
has changed". Both had saved rows.

**Cause.** The code depended on the last error alone.

**Fix.** A command records when it has saved a change or tried an append, and `Failures` then gives 6, "partly done", in place of 2 and 3. A note does
not count as a change.

**Test.** `WorkerCommandsIT.correctionsThatWerePartlySavedDoNotSayThatNothingHasChanged` and `anIngestThatFailedGoesOnWhenItIsRunAgain`.

**Cost.** A script that took 3 from `correct` for "some were missed" must take 6 too.
