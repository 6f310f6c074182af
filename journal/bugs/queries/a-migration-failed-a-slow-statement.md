# A migration failed a slow statement

Date: 2027-01-09. Area: queries. Status: fixed.

Found by reading the code.

**How it showed.** A statement failed with `schema_changed` if a column that it needs was dropped, widened or remapped during each of its runs for a minute.

**Cause.** No claim keeps changes of schema waiting, and the editor gave up after a worker's patience.

**Fix.** The statement goes on for as long as each such failure finds another schema. The server's time limit or an interrupt ends it. It gives up the edit claim in between.

**Test.** `StatementsIT.aStatementOutlastsChangesOfAColumnThatItNames`.

**Cost.** It ends only once one run meets no such change.
