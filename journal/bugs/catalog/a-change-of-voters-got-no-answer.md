# A change of the voters got no answer

Date: 2027-01-08. Area: catalog. Status: fixed.

**Found** by the first torture run with mixed releases (seed 1, one replica): after `add-voter`, `isolate-replicas` and `partition-all`, the newcomer was not added within the 90 s that the check allows.

**Wrong guesses.** That the new check of a newcomer's level hung, or that the library had lost the change with its leader. But the newcomer's log was still empty, so no leader had tried again.

**Cause.** The request had reached the read replica. A change first lists the voters, and then checks again that the node serves. In between, the replica fell too far behind and began a new copy.
The refusal was thrown in a callback, outside the request's handler, so it was logged as unhandled and never sent. A client gives that call two minutes. `3e28f9b0` has the same code.

**Fix.** The callback runs under `handleWith`. The other callbacks of the HTTP package were read for the same mistake.

**Not tested by itself.** The window is one round trip, and no fault that we can deal closes it on demand.
