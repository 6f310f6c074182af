# One 401 ended a long query's attempts to keep its pin

Date: 2027-01-06. Area: queries. Status: fixed. Ids: E36.

Bug E36. Found by an independent test of the clocks.

**How it showed.** A query's credential expired just before it asked for its named pin, and was renewed five seconds later. The query never asked again, and failed on rows that had been collected.

**Cause.** `PinKeeper` went on only after a request that had an outcome. A denial is a failure of the call.

**Fix.** It asks again a second after any failure, and releases the pin whatever became of its last request.

**Test.** `PinKeeperIT.aRequestThatIsTurnedAwayIsMadeAgain`.

**Cost.** None.
