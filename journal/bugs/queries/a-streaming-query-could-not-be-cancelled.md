# A query could not be cancelled once it streamed

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N8.

Bug N8. Found by an independent test of the clients.

**How it showed.** A scan whose matches came early kept its slot of the SQL server, its threads and its cut after its time limit, until it
found another row.

**Cause.** The driver's `Statement.cancel` acts only while the statement executes, and not while its result is fetched.

**Fix.** `Interrupts` calls the driver's native interrupt, by reflection, since every other way to it waits for the fetch's lock.

**Test.** `StreamingIT.aQueryCanBeCancelledWhileItLooksForItsNextRow`.

**Cost.** It depends on two private names of the driver, which that test guards.
