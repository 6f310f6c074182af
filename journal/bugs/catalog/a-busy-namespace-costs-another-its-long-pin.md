# A busy namespace costs another its long pin

Date: 2027-01-09. Area: catalog. Status: open. Ids: suspects/22, K50.

Recorded in the known issues, and shown by a script.

**How it shows.** Without security, one namespace commits busily, and a job that reads only a quiet table is refused a pin of a day. With security it takes four such namespaces, or an admin.

**Cause.** A pin keeps the history of every table.

**Why no rule mends it.** A pin names a version and no table, and promise 5.5 lets any table be read through it. So the voters must keep what every table was, and on a finite disk must refuse either the pin or later commits.
A tenant's commits are refused first. Doing that to an admin's would let any reader stop the catalog. Only pins that name their tables would avoid the choice, and those are a new kind of request.

**Test.** `harness/known-issues/suspects/22-*`.
