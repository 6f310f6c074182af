# A load took a numbered name for a copy

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/08.

Found by reading [an earlier fix](a-second-download-was-refused.md).

**How it showed.** `calls (1).csv` was skipped beside an equal, loaded `calls.csv`, with exit code 0. If it was another day's download of equal rows, those were missing.

**Cause.** The name was taken as evidence, but a browser numbers every second download alike. A copy and such a download both have a new inode, a new time and the same bytes.

**Fix.** It is refused like any other file with a loaded one's bytes, until `--copies` says which is meant.

**Test.** `RepeatedInputsIT.aSecondDownloadOfEqualBytesIsRefusedUntilItsMeaningIsGiven`.

**Cost.** 30b91500 skipped such a file. A job that relies on that needs `--copies skip`, as the first script of `inputs/08` does, with its control.

**Without times of creation,** a renamed file whose time has whole seconds is refused in the same way, and neither skipped nor doubled. [Nothing tells it from the next archive's](../../decisions/knowing-an-input-again.md#which-file-it-is).
