# A read replica asked frozen voters in turn

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D14.

Bug D14. Found by an independent check of the promises.

**How it showed.** A wait for a table's next change went on for seconds after its replica had served that change in a cut.

**Cause.** The replica asks a voter for the reply, and gave each silent one 1.2 s before it tried the next.

**Fix.** `HedgedQuery` pings all the voters while it waits. Once those that it has asked have owed a ping for 200 ms, it also asks one that answers, and takes the first reply.

**Test.** `HedgedQueryTest.frozenVotersArePassedOverTogether`.

**Cost.** A query that takes over 100 ms costs each voter ten pings a second. A voter that pauses for 300 ms can make a second voter run the same query.
