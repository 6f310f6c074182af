# A spaced CSV file was doubled across the upgrade

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/43.

Found by an independent test of upgrades.

**How it showed.** An ingest of 30b91500 failed in a CSV file with a space after each comma, and quoted texts or aligned columns. The next release repeated it, and doubled 50,000 rows.

**Cause.** That release drops such spaces, so its hashes differ. It guessed the earlier reading as exactly one space and no quotes.

**Fix.** The guess is gone. A spaced input is refused beside any abandoned, unnamed ingest whose note has neither a path nor traces.

**Test.** `RepeatedInputsIT.theNotesOfTheReleaseOfLevel13StillCount`.

**Cost.** Until such a note is finished or forgotten, an unrelated spaced input needs `--id`.
