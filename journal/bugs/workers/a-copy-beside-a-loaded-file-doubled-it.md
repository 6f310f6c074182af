# A copy beside a loaded file doubled it

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/08, K23.

Found by an independent test of loads and ingests.

**How it showed.** `calls (1).csv` was skipped alone, but loaded beside `calls.csv`.

**Cause.** Equal files were numbered within each command.

**Fix.** More equal files than were loaded are refused until `--copies` says which is meant. One that is named without its original cannot be told from a renamed file, and is skipped, as the guide promises.

**Test.** `RepeatedInputsIT.aLaterCopyBesideALoadedFileIsRefusedUntilItsMeaningIsGiven`.

**Cost.** That refusal.
