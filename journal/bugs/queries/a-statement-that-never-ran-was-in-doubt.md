# A statement that never ran was reported as in doubt

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/14.

**Found** by an independent test of statements. A DELETE that got no slot "may or may not have been saved".

**Cause.** The client guessed the outcome from the status.

**Fix.** A runner changes rows only once the server has told it that it is alone. The reply notes that under the lock with which it ends, and every earlier failure has the trailer `fedcat-not-begun`. A call whose reply has ended is told to stop instead.

**Test.** `SqlServerFaultsLongIT.aStatementThatGotNoSlotIsKnownNotToBeSaved`.
