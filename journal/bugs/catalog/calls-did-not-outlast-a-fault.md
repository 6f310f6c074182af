# Calls did not outlast a fault

Date: 2027-01-08. Area: catalog. Status: fixed.

## N251: a wait for a change failed while two nodes served

`changesAfter`, with a wait of 1.5 s, failed after 6.5 s while two of seven nodes served and four refused slowly. That broke promise 31 of `harness/promises`.

**Cause.** A call that may take longer than usual has that extra time once in its deadline, but each node that it tried was given all of it before the next was asked.
`retention`, with 5 s extra, had the same fault, and two frozen nodes were enough for it.

**Fix.** The extra time runs from the start of the call. Once it is spent, nodes are added at the usual pace, so the whole timeout is left for finding one that serves.
The Python client has no call with extra time.

**Test.** `BesideAHealthyCatalogTest.aCallThatMayTakeLongGetsPastNodesThatAreSilentOrRefuseSlowly`.

## E48: a commit that began in an outage got an id that was already forgotten

An id begins with a reading of the catalog clock. A client that could not read the clock returned *unknown* under an id from its last reading, or from 0. Both clients did.

| Option | Why not |
|---|---|
| Fail as unavailable, since nothing was sent | The documented retry loop would end in an exception, just when it is needed. |
| Return no id | [Tried before](the-python-client-gave-up-on-a-healthy-catalog.md). A job that keeps the first id draws a new one at each retry, and commits twice. |
| Swap the id for a new one once the catalog says `forgotten` | Another process may have sent it meanwhile, and a flood can make the catalog forget within seconds. It could apply twice. |
| **A stand-in that only its own client can send** | Built. |

A stand-in has a number of 18 digits in place of the reading, so every node of every release rejects it as too far ahead. At its first retry that can read the clock, the client binds that number to the reading for good, and sends the reading with the same nonce.
So one stand-in is always the same real id, and promise 6.1 holds. The stand-ins of one outage share a number, so a client keeps one entry for each outage.

Any other client answers `forgotten`, which is what it got before from any catalog that was over 15 minutes old. A client with a reading from the last minute still makes a plain id, which any client can retry.
So does one whose catalog was restored, since the restored catalog must not take what was meant for the old one.

**Tests.** `OutageIdsIT`, and `python/tests/test_ids.py`.
