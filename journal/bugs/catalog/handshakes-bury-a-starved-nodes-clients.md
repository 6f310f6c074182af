# Handshakes bury a starved node's clients

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: suspects/32.

Found by reducing [a run in which starved voters with TLS served almost nothing](../../runs/torture-and-promise-checks.md#faults-under-overload) to one node.

**How it shows.** A secured node runs for a twentieth of the time, and gets 500 new clients a second. A client that was connected waited 14 s for a cut, against 1.6 s with two new clients a second.
After 3 s a Java client connects anew, and so joins the crowd.

**Cause.** Up to 1,024 new connections may wait for each event loop, however long their handshakes take. We do not know how much of the larger run this explains.

**Tried.** A window of new connections that shrank to 8 for each loop while they waited over 250 ms. The connected client then waited 2.1 and 2.8 s.
But the benchmark, with 600 cuts a second and four fifths of them from new clients, still got no cut and no commit from a node that ran for a tenth of the time.
The window would also turn ordinary bursts away after a pause, so it was not kept.

**Tried next.** A sketch turns nobody away, but hands the event loops only four new connections each at a time. The connected client then waited 1.0 and 1.1 s.
It was not kept. A loop that is busy with thousands of readers would take on only four clients in each of its long turns, just when a failed node's clients come over, and that could not be measured.
The sketch also counts waiting connections against no memory, and new clients of the starved node still wait behind those that have given up.

**Tried third.** Turning newcomers away while 8 for each loop had waited over 200 ms. The connected client got 24 and 27 answers in 20 s, where it gets 450 without the crowd.

**Fix.** `HandshakeWindow` halves while newcomers wait over 200 ms, down to one for each loop, and doubles for each second in which none has. A pause with few waiting leaves it open.
The connected client got 178 and 200 answers, and waited up to 2.1 s. Most new clients of such a node are refused at once.

**Test.** `HandshakeWindowTest`, and `CrowdIT.withTlsNewConnectionsAreTurnedAwayOnceAFewHaveWaitedLong`.
