# The heap's guard kept garbage from being freed

Date: 2027-01-08. Area: catalog. Status: fixed.

Found in the collector's log of a quarter of an hour of `estate-million.json`, at ba963e03.

**How it showed.** The leader's heap of 12 GiB stayed above the guard's limit for about 35 s, in which it turns every commit and claim away. A full collection of 1.9 s then found 3.4 GiB alive, and cost it its lead.

**Cause.** `HeapLimiter` asked for a collection at most every 5 s, counted from the start of the last. G1 then only marks, and frees the garbage in some eight mixed pauses afterwards.
Marking a million tables took 6 to 13 s, so the next request came within a quarter of a second of the end, and cancelled those pauses. Eight markings in a row freed almost nothing.
[An earlier run](../../runs/an-outage-on-one-machine.md) had guessed at this.

**Fix.** The rest begins when the marking ends, and is four times as long as that took, or 5 s.

**Test.** `HeapLimiterTest.aLongMarkingIsFollowedByTimeToFreeWhatItFound`.

**What is left.** One request can still cancel the pauses of a marking that G1 began itself, since JDK 17 does not tell that one is under way. That delays them by one marking.
