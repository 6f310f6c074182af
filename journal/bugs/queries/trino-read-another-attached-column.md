# Trino read another attached column

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/59.

Found by an independent test of the clients and connectors.

**How it showed.** An attached table has the fields userid and userId, and a column reads the second, which the attachment allows. `fedcat sql` and
the plugin for Spark give its values. fedcat's connector for Trino gives those of the first, without an error. That breaks P122 and P148.

**Cause.** Footer.read in engines/trino finds the field by its id, but Trino's reader has put all names in lower case, and finds a field's chunks by
that path.

**Fix.** Such files are read as nested ones are, by fedcat.

**Test.** `OtherWritersLongIT.everyEngineReadsRareCodecsAndNamesThatDifferOnlyInCase`.

**Cost.** A worker reads an attached file's footer once more, and reads such a file on one thread.
