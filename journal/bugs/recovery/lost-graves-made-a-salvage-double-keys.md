# Lost graves made a salvage double keys

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: keyed/23.

Found by an independent test of keyed tables.

**How it showed.** With only a file of graves lost, the salvage advised `table upsert --off`, and then published records as plain rows.

**Cause.** That file counted as a lost dead file, though no row's death depends on it.

**Fix.** A salvage names lost graves among its losses, gives them up, and resolves its records without them.

**Test.** `KeyedTableIT.aSalvageGivesLostGravesUp`.

**Cost.** None.
