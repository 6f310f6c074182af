# A prepared INSERT filled other columns

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/05.

**Found** by an independent test of statements. After one column was dropped and another added, a prepared INSERT stored its values in other columns.

**Cause.** Only the types of the parameters were compared, and nothing at all if there were none.

**Fix.** The handle holds the ids of the columns that the statement fills. They are compared under the cut that it commits against.

**Test.** `SqlServerIT.aPreparedInsertNeverFillsOtherColumnsThanItWasPreparedFor`.

**Cost.** An earlier server refuses such a handle, so statements can fail while two releases share an address. Queries' handles are unchanged.
