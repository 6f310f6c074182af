# An ingest refused ordinary files

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/24.

Found by an independent test of loads and ingests.

**How it showed.** It refused a `.csv.gz`, decimals in `BYTE_STREAM_SPLIT`, pandas' `1.0` for a whole number in JSON, and PostgreSQL's offset `+05:21:10`.

**Cause.** It had its own choice of formats, DuckDB lacks that encoding for decimals, and `Spellings` knew neither form.

**Fix.** `FileFormat` serves both commands. A file with that encoding goes through a load's decoders. `Spellings` has both forms.

**Test.** `InputsIT.generatedTreesGiveEachRowOnce`, `ParquetInputTest.decimalsInSplitStreamsAreRead` and `ColumnValuesTest.theSpellingsOfUsualExportsAreTaken`.

**Cost.** None.
