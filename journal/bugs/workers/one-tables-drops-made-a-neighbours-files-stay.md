# One table's drops made a neighbour's files stay for good

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E44.

Bug E44. Found by an independent test of security.

**How it showed.** A principal with `alter` on one table dropped it 630 times. The catalog forgot another dropped table of that namespace, which no collector could then free.

**Cause.** Beyond 10,000 departed sources, the largest namespace lost its oldest, whichever table had caused that.

**Fix.** Within that namespace, the name with the most loses its oldest, if it has more than one drop can leave.

**Test.** `BudgetTest.oneTablesDropsDoNotMakeAnothersStoresForgotten`.

**Cost.** A count for each such name. Whoever may drop over 600 tables of a namespace can still push its others out.
