# A load with `--again` added a copy that was skipped

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/66.

**Found** by an independent test of the clients and connectors.

**How it shows.** A directory has the loaded `calls.csv` and a copy of it, which every load has skipped or refused. The rows are deleted, and the directory is loaded with `--again`. Each row then shows twice, even with `--copies skip`.

**Cause.** `FileHistory` looks for copies only among the entries that count under the name after `--again`. A new name has none, so both files are taken for new ones that were named together.

**Fix.** A file that was never loaded is a copy under any name, if the input also has an equal one that was. Named without that one, it is what `--again` asks for, and is loaded.

**Test.** `RepeatedInputsIT.aCopyStaysOneUnderANewName`.

**Cost.** Such a load needs `--copies`.
