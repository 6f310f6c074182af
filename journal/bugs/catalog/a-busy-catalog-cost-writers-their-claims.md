# A busy catalog cost writers their claims

Date: 2027-01-08. Area: catalog. Status: fixed.

**How it showed.** In [`million-writers.json`](../../decisions/a-million-writers.md#together) a write waited 61 s, and 646 movers' claims lapsed. A second run, at ba963e03, had 69 s and 715.

**Causes.** We had suspected the leader's line for renewals, but it goes first. Reading the client gave three causes. Each is shown by a test, but their shares in those runs are unknown,
and so is that of the generator, which sent up to 4 s late.

| Cause | Fix |
|---|---|
| A write that timed out and was tried again went to the end of the client's window. In a line longer than the timeout, each try was a lottery. A claim that had been granted lapsed while its retry stood there | The window takes the oldest id first. A call whose time is over still ends at once |
| A renewal came a third of a lifetime after the *answer* to the grant or the last renewal, however late that was | The time counts from the grant, or from sending the last renewal |
| A client that had written nothing for 3 s read the clock before it renewed. Nodes shed that read with the cuts | A renewal uses a reading of up to a minute's age |

**Test.** `BusyCatalogTest`.

**What is left.** A catalog that is offered twice what it can save still makes writes wait. A claim still lapses if its grant is not heard within its lifetime.
A rerun with these fixes, at ee801eb6, met our limit of 265 s before its report, where the run before had taken 219 s. Its host was busier, but we do not know the cause. So their effect at that scale is not measured.
