# The SQL client did not try a server that was back

Date: 2027-01-08. Area: queries. Status: fixed.

**Cause.** After a failure to connect, gRPC fails each call at once, and tries again by itself after 1, 2.6 and 5.2 s, and in the end every two minutes. So `SqlServerClient` and the shell said "could not reach" of a server that was up.
It was found by reading, in the search for the 5.2 s for which a killed server hid new events.

**Fix.** A call that finds the channel in that state makes it idle, and so connects anew.

**Test.** `SqlReconnectIT`.
