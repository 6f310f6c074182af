# Prepared statements took every slot

Date: 2027-01-09. Area: queries. Status: fixed. Ids: K39.

**Found** in the project's known issues. JDBC's prepared statements that waited for one table kept queries out.

**Cause.** JDBC runs them through GetFlightInfo, which the gateway counted as a query.

**Fix.** A statement's handle begins with its target, which the gateway sees without parsing.

**Test.** `RawMessagesTest`.

**Cost.** Prepared statements share half of a principal's slots, as the others do.
