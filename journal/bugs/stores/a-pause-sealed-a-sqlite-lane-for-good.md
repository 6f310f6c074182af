# A pause sealed a SQLite lane for good

Date: 2027-01-06. Area: stores. Status: fixed. Ids: E12.

Bug E12. Found by an independent test of the rows.

**How it showed.** A writer was paused on a disk that was a little over half full. The next writer sealed the lane and could not copy it. From then on no write and no collection succeeded.

**Cause.** The seal came before it was known that the copy would fit, and a seal cannot be taken back.

**Fix.** A lane is sealed only if there is room for its copy, if need be after deleting its old generations. Otherwise that one write fails, and says how much room it needs.
A copy that fails deletes its draft. One that finds no room first deletes the drafts that dead processes have left.

**Test.** `FullSqliteIT.aLaneThatCannotBeCopiedIsNotSealed`, `FullSqliteIT.aDraftThatADeadProcessLeftDoesNotKeepALaneSealed`.
A script that checks that the paused writer still has its lock showed the bug before the fix, and not after it.

**Cost.** Without room for a copy, a frozen writer holds up its lane until it goes on or is ended. If something else takes the room during the copy, the lane stays sealed until there is room again, and the error says so.
