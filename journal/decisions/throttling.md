# Throttling in the client

Date: 2027-01-05. Area: catalog. Status: decided.

> **Question.** In a lasting overload, who should refuse the cuts that cannot be served?
> **Choice.** The client. It sends only the cuts of the first 200 ms of each wait for a reply, and fails the rest at once.
> **Deciding number.** Offered 50,000 cuts/s, three small nodes served 29,000 and 34,000 with the throttle, and 20,000 and 26,000 without. A refusal took 2 ms at p99 in place of 270.
> **Status.** In force since `1d74979`. It amends [admission.md](admission.md). The first three to five seconds of an overload still miss the target.

## The problem

With [the first design](admission.md), a node shortened its queue to 150 ms in a lasting overload, and a refused client rested and came back. Refusals took up to 365 ms, and fewer cuts were served than before that design.

On separate machines the cause showed. Offered 26,000 cuts/s, one run never began to shed, and served them all, because clients that wait gather more cuts into a request. Another began to shed, and served 14,000.
Its nodes refused 7,000 requests a second and served 9,000. Most of a request's cost is the network's, so a refusal saves little, and a client that comes back from a rest has gathered nothing.

## The options

| Option | Result |
|---|---|
| Ask one node after a rest, in place of three, and shorten the queue to 100 ms | Built, and run once at 26,000: it served 10,000, and refusals took about 300 ms. A shorter queue means smaller requests. |
| Keep serving the clients that are being served, and refuse the others | Not built. It would starve some clients for the whole overload. |
| **Keep the queue at 500 ms, and let each client limit what it gathers** | The longer the queue, the smaller the share of cuts that is sent, so the queue settles below its limit. |

## Measurements

The workload is `twice-at-once.json`. Each of three nodes had one core of its own VM. The hosts were busy, and all runs are void. No answer was wrong.
The served cuts are the mean from the third second on, in thousands a second. The refusal's wait is the p99 of the median second among the last ten, in ms.

| Offered | | `4b3ba48` | The first design | The throttle |
|---|---|---|---|---|
| 50,000, where requests cost most | served | 32 | 20 / 26 | 29 / 34 |
| | refused within | 241 | 273 / 266 | 1 / 2 |
| 300,000, on other VMs, where encoding costs most | served | 84 | 109 / 113 | 138 / 108 |
| | refused within | 238 | 365 / 437 | 443 / 504 |

At 300,000 the nodes still refuse 3,500 requests a second, and the throttle shows no clear gain. The first run of the throttle at 50,000 had an election.

We then measured the capacity of the first VMs: 21,591 cuts/s, held for 60 s with a p99 of at most 500 ms. Three runs offered twice that at once, to the change of `1d74979` on `5f8c9f3`.

| | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Served in the third second, as a share of the capacity | 167% | 199% | 60% | 80% |
| The same in the worst later second | 167% | 199% | 93% | 80% |
| A refusal's wait at p99 in the third second, ms | 1,163 | 520 | 860 | 250 |
| The same in the worst later second, ms | 233 | 6 | 52 | 250 |
| Elections | 0 | 0 | 0 | 0 |

**The target holds from the fourth second, and is missed in the third.** It is also an easy test, since these nodes serve far more than that capacity once their clients gather.
In the three runs between those, **`4b3ba48` served all 43,000 cuts a second and shed none,** with a p99 under 1 s in its first seconds, where ours had waits of 2 to 4.5 s. On faster VMs, `4b3ba48` again shed nothing in one run, builds from just before and after
`85a4b42` shed in one run of four, and the newest shed in both of its runs. So the nodes may now call an overload lasting too soon. We have not found out why.

## The price

- Cuts that are served in an overload can wait longer, since the queue stays at 500 ms.
- Only the Java client throttles. Other clients get the longer queue, and are refused at its end.
