# An old plain key read as a format

Date: 2027-01-09. Area: catalog. Status: open. Ids: core/90.

Found by reading the fix of [core/01](an-old-commit-halted-an-upgraded-voter.md), and then shown by a script.

**How it showed.** 3e28f9b0 mapped a column to the plain key `json_text(note)`. A record that has only `note` read as null, and after the upgrade as that key's JSON. A JSON record that has the key itself still reads as it did.

**Cause.** `LogField.parse` goes by the text alone.

**Fix.** None was tried. Neither a field nor the catalog records when level 12 began, and the same text has meant the format since then.

**Test.** `harness/known-issues/core/90-an-old-plain-key-reads-as-a-format.py`.

**Cost.** None.
