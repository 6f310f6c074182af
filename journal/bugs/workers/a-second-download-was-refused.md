# A second download of a loaded file was refused

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/08.

Found by running the script of an earlier bug again.

**How it showed.** `calls (1).csv`, a copy of the loaded `calls.csv`, was refused. The guide of 30b91500 has it skipped.

**Cause.** [Every other file of equal bytes](a-copy-beside-a-loaded-file-doubled-it.md) counted as ambiguous.

**Fix.** A file is skipped if it has the name that a browser or a file manager gives a copy, and the file of the plain name lies beside it with the same bytes.

**Test.** `RepeatedInputsIT.aFileThatIsNamedAsTheCopyOfItsNeighbourIsSkipped`.

**Cost.** Another day's download of the very same bytes looks alike. The load says that it skipped a file, and `--copies load` adds it.

**Undone,** since [that dropped rows](a-load-took-a-numbered-name-for-a-copy.md).
