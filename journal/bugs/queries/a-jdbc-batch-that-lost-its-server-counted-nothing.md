# A JDBC batch that lost its server counted nothing

Date: 2027-01-10. Area: queries. Status: fixed.

**Found** by killing the SQL server during a batch of `UPDATE`s. 18 entries were saved, and the `BatchUpdateException` had no count. A program that sends the rest again would save those twice.

**Cause.** The driver sent the batch in one call, and read the number of saved entries from the server's message.

**Fix.** The server says at the preparing whether a batch is one commit. The driver sends any other entry by entry, so at most one is in doubt, and its SQLState is then `40003`. Each entry also gets its true count.
It costs a call and a preparing for each entry, beside the commit that it had anyway. That was not timed.

Closing that connection also threw `Memory was leaked`, since Arrow frees a statement's parameters only if the server answers its closing. The driver frees them first.

**Test.** `OwnJdbcDriverIT.aBatchThatLosesItsServerCountsWhatWasSaved`.
