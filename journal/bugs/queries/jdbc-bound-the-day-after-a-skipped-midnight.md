# JDBC bound the day after a skipped midnight

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/08.

**Found** by an independent test of statements. With `fedcat-bound-dates=midnight`, 1967-05-28 in Rome was stored as the 29th.

**Cause.** That day began at 01:00, and the driver rounds towards 1970.

**Fix.** Such a date is refused if the day before had no midnight in the client's zone, or in any zone if it names none. The driver sends the same for both days.

**Test.** `SqlServerIT.aDayWithoutAMidnightIsNotBoundAsTheNext`.

**Cost.** Those days before 1970 must be bound as text.
