# A link lost a partition's value

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/02, inputs/03, inputs/04.

Found by an independent test of loads and ingests.

**How it showed.** A link beside a partition made its column null. A partition that was named through a link was loaded again. Of two partitions that linked to one file, one was left out.

**Cause.** Values came from the path as it was typed, and a file was dropped if its real path had been seen.

**Fix.** `FoundFile` unites the values of both paths, and refuses a link between directories that disagree. A file is dropped only if its values are equal too.

**Test.** `InputsIT.generatedTreesGiveEachRowOnce`, `RepeatedInputsIT.aFileIsKnownByTheValuesThatItsDirectoriesGive`.

**Cost.** None.
