# A moved rest kept a dropped key

Date: 2027-01-10. Area: stores. Status: fixed.

**How it showed.** A JSON key was in `record_rest()`, its rows moved, the key got a column, and that was dropped. The log's rows lost the key, and the moved ones showed it. `--known` did the same.

**Cause.** A log's readers work the rest out each time. In files and row stores it is plain text.

**Fix.** `MovedRests` refuses to drop a column, or to make a path known, if rows have moved and a rest may hold that key. It may unless the key is known, or has had its column for as long as the rest has. The rest's column cannot be remapped away either, and a detached log's still counts.

**Not chosen.** Hiding the key on reading: Spark, Trino and DuckDB decode the files themselves, and the bytes would stay. Trusting a scan by the command: the catalog could not check it.

**Test.** `NewFieldsTest.noKeyIsLeftOutThatAMovedRestMayHold`, and the way out in `NewFieldsLongIT`.

**Cost.** The catalog cannot see values, so it also refuses a key that no rest ever held.
