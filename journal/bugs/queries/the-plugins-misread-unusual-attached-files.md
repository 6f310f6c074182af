# The plugins misread unusual attached files

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/59, engines/50.

Found by an independent test of the engines.

**How it showed.** Trino's connector gave the values of `userid` for `userId`. Both plugins failed on some codecs and encodings that SQL read.

**Cause.** Every flat file went to the engine's own decoder. Trino's finds chunks by their names in lower case.

**Fix.** Such files are read as nested ones are, by fedcat.

**Test.** `OtherWritersLongIT.everyEngineReadsRareCodecsAndNamesThatDifferOnlyInCase`.

**Cost.** A worker reads an attached file's footer once more, and reads such a file on one thread.
