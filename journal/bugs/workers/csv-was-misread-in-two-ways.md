# CSV was misread in two ways

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/30.

Found by an independent test of loads and ingests.

**How it showed.** A spreadsheet's empty row, `,,,`, became a row of nulls. In a file with a space after every comma, ` Busan` kept its space.

**Cause.** Both follow RFC 4180, and are not what the file's author meant.

**Fix.** The header shows whether commas are followed by spaces, and the parser then trims what is not in quotes. The first fix forgot `CsvCuts`, so a large such file was cut inside its quotes and refused. An empty row has two meanings, since `fedcat sql --csv` writes a row of nulls so. It is refused until `--empty-rows` gives one.

**Test.** `InputsIT.aSpaceAfterEveryCommaIsNoPartOfAValue` and `anEmptyRowIsRefusedUntilItsMeaningIsGiven`.

**Cost.** A job that loads rows of only nulls needs `--empty-rows keep`.
