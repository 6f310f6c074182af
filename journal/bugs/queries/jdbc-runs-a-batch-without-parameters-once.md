# JDBC runs a batch without parameters once

Date: 2027-01-09. Area: queries. Status: open. Ids: statements/16.

**Found** by an independent test of statements. Three `addBatch` of `SET n = n + 1` added 1.

**Cause.** Arrow's driver 18.3.0 counts a batch's rows only as it binds their values.

**Attempts.** Its recorded calls are the same for one run and for three. Announcing a dummy parameter would make the driver demand a value for it. The driver must be mended. Until then, bind a value, or call `executeUpdate` each time.

**Test.** `JdbcDriverIT.aBatchWithoutParametersLacksItsSize` holds the proof.
