# `fedcat up` left dead services, orphans and half-founded clusters

Date: 2027-01-06. Area: queries. Status: fixed. Ids: E20.

Bug E20. Found by independent reviews of the known issues and of the operator's tools.

**How it showed.** A pool or SQL server that was killed stayed down. Two `up` at once left services that `cluster down` did not stop. After a first `up` was interrupted, every later one failed.

**Cause.** Nothing watched the services, nothing kept two commands apart, and one founder's configuration counted as a cluster.

**Fix.** Each service runs under a small shell script that starts it again after a crash. `up`, `cluster up` and `cluster down` hold a lock on the directory. A mark says that a founding is unfinished, and the next one moves its files aside and begins anew.

**Test.** Both tests of `UpIT`, and `LocalClusterIT.aFoundingThatWasInterruptedBeginsAnew`.

**Cost.** One more shell process for each service.
