# A load mistook a directory's values

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/06, inputs/07.

Found by an independent test of loads and ingests.

**How it showed.** Equal bytes under a further `day=...` were skipped. After `month=1` became `month=01`, the rows doubled.

**Cause.** A file was known by the text of every subset of its directories.

**Fix.** The history has [one entry for each file](../../decisions/knowing-an-input-again.md), with its values by column id.

**Test.** `RepeatedInputsIT.aFileIsKnownByTheValuesThatItsDirectoriesGive`.

**Cost.** It takes format level 14. Files that were loaded below it keep their old entries.
