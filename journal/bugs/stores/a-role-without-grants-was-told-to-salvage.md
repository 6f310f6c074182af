# A role without grants was told to salvage

Date: 2027-01-09. Area: stores. Status: fixed.

Found by an independent test of the operator's tools.

**How it showed.** A PostgreSQL role without grants was told that a lane's schema was missing, and to run a salvage.

**Cause.** The search path passes over a schema that the role may not use, so its tables seem not to exist.

**Fix.** After that error, the store asks for the role's privilege, and names the grant that it lacks.

**Test.** `HostilePostgresLongIT.aRoleWithoutGrantsIsToldOfThemAndOfNoLoss`.
