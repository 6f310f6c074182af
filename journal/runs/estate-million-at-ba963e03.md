# The Estate with a million tables, at ba963e03

Date: 2027-01-08. Area: catalog. Status: open.

**The run collapsed, and is void. Every figure is missed.** No answer was wrong among 129 million.

`estate-million.json` ran for 15 minutes with backups on JDK 17. Three nodes had 4 cores and 12 GiB each, and two generators had 10 cores together. Other work had the machine's other 10.

| Cuts that failed | Commits a second | The longest write | Elections | The generators' lateness, p99 |
|--:|--:|--:|--:|--:|
| 48% | 19,890 of 36,000 | 239 s | 11 | 10.6 s |

## The generators stood still

[The Estate takes them 13.3 cores](collectors-on-the-estate.md) even with 200,000 tables, and they had 10. In the fifty seconds that we read closely, from 185 s on, one generator sent nothing for 8 to 10 s in every 16, and used about two cores meanwhile.
That fits Shenandoah running out of room and finishing its cycle in a pause, on the two threads that it had. Its log was not kept, so this is an inference; `harness/profile` now keeps it.
A cut that is over 5 s late counts as failed without being sent. Each generator was resident in 33.5 GiB, so its heap was probably just too large for short references.

## The nodes are not cleared by that

- In the warm-up, with the generators only 2 to 3 ms late, the cut p99 was already 264 and 483 ms.
- While one generator stood still, the nodes served the other's 100,000 cuts a second without a failure, at a p99 of 170 to 280 ms. So they and the client do leave the overload when the load falls.
- While both ran, and made up their arrears, the nodes mostly used 3.3 to 3.9 cores and 1 to 25% of the cuts failed. The mean of 2.6 cores hides that.
- They paused for 5% of the time, 17 ms at the median and up to 0.5 s. One filled its heap, with 3.4 GiB live, and stood still for 1.9 s.

## What would make the generator cheaper

An allocation profile at a twenty-fifth of the Estate has 32% in three copies of each reply: the frame's body, the packed lists, and the bytes that the client holds. Decoding the rest of the table has 28%, and publishers 8%.
Nothing of that was changed. The next run needs 20 cores for the generators, and `FEDCAT_GENERATOR_JAVA_OPTS="-Xms31g -Xmx31g"`.
