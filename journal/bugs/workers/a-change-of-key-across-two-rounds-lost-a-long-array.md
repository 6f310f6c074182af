# A change of key across two rounds lost a long array

Date: 2027-01-09. Area: workers. Status: fixed.

Found by reading the code.

**How it showed.** Without a full replica identity, the new key's row had a null for it, and nothing said so.

**Cause.** Its insert was compared with the old row only if the same round had the delete.

**Fix.** Each half leaves a mark, and the second is a bad record that names the setting. If that is the delete, the old row stays with its array.

**Test.** `DebeziumRecordsIT.aChangeOfKeyThatTwoRoundsShareLosesNoLongArrayUnseen`.

**Cost.** A resolver looks for two headers in each record.
