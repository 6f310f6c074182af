# An old plain key read as a format

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: core/90.

Found by reading the fix of [core/01](an-old-commit-halted-an-upgraded-voter.md), and then shown by a script.

**How it showed.** 3e28f9b0 mapped a column to the plain key `json_text(note)`. A record that has only `note` read as null, and after the upgrade as that key's JSON.

**Cause.** `LogField.parse` went by the text alone, and nothing recorded when level 12 began.

**Fix.** A field tells at which version its name was chosen. A catalog that leaves level 11 for level 15, by an upgrade or a restore, records its version then, and the clock gives it.
A client that meets a name which looks like a format reads the clock, and marks the table. `LogField.of` takes a name from up to that version for a path.
Rewriting such names at the upgrade would have changed a table without a version, which clients that hold it would not notice.

**Test.** `OldPlainKeyIT`.

**Cost.** A client's first cut of a table with a format takes two more round trips.

**Limit.** A catalog that has been at level 12, 13 or 14 has no such record. Its readers have taken the name for a format since then, and go on doing so.
Raising the level takes no version. So a catalog in which the name was chosen just before level 12 is the same as one in which it was chosen just after, and meant a format.
Their releases have also answered the same cuts in both ways, and moved rows in both, so no reading agrees with all earlier answers.
