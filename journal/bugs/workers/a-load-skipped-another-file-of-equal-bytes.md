# A load skipped another file of equal bytes

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/77, K23.

Found by reading the guide's own description of a repeat.

**How it showed.** `monday.csv` and `tuesday.csv` had the same bytes, and each was loaded by its name. The second was skipped.

**Cause.** A table knew a file by its bytes and its directories' values alone.

**Fix.** [An entry also has the file's identity](../../decisions/knowing-an-input-again.md#which-file-it-is). An equal file with another identity is refused until `--copies` says what is meant.

**Test.** `RepeatedInputsIT.anEqualFileThatIsNamedAloneIsRefusedUntilItsMeaningIsGiven` and `GeneratedRepeatsIT.aLoadGivesEachRowOnce`.

**Cost.** It takes format level 15. A job that fetches loaded files to another path, and names them again, needs `--copies skip`.
