# A mended large load doubled rows

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/19, inputs/22.

Found by an independent test of loads and ingests.

**How it showed.** A load of several commits failed, its file was written anew, and the repeat added the saved rows again. It took `--again` or a pipe.

**Cause.** The check of an unfinished file's beginning was skipped under any name, and went by a path that is new for each pipe.

**Fix.** It is skipped only under another name than the unfinished load's. All pipes count as one place, and a file that is gone may be any new one of its directory.

**Test.** `RepeatedInputsIT.afterGeneratedKillsAndMendsEachRowIsThereOnce` and `aMendedLoadFromAPipeIsRefused`.

**Cost.** Two large loads from pipes into one table refuse each other while both are unfinished, unless they have different names. Names take format level 14.
