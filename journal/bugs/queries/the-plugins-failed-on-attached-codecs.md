# The plugins failed on attached codecs

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/50.

Found by an independent test of the clients and connectors.

**How it showed.** PyIceberg writes a table with the codec lz4, or brotli. It is attached, and `fedcat sql` reads it. fedcat's connector for Trino
fails on both as if they were damaged, and the plugin for Spark on Brotli. The connector also fails on whole numbers in BYTE_STREAM_SPLIT. That breaks
P122 (in every reader) and P126 (other writers' files are converted or refused).

**Cause.** TableScan.wholeFileOf gives each flat file to the engine's own decoder, without a look at its codecs and encodings.

**Fix.** Such files are read as nested ones are, by fedcat.

**Test.** `OtherWritersLongIT.everyEngineReadsRareCodecsAndNamesThatDifferOnlyInCase`.

**Cost.** A worker reads an attached file's footer once more, and reads such a file on one thread.
