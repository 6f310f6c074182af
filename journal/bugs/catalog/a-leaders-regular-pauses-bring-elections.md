# A leader's regular pauses bring elections

Date: 2027-01-09. Area: catalog. Status: open. Ids: K30, nodes/60.

Found in [a run with a million tables](../../runs/estate-million-at-ba963e03.md), and then shown by freezing an idle leader for 250 ms every 20 s.

**How it showed.** Each of three pauses brought an election. The next commit was saved within 0.4 s each time.

**Cause.** Followers doubt a leader after 50 ms, or twice a recent pause, which they half forget in 3.5 s.

No fix was tried. [A longer memory](../../decisions/mixed-pauses-at-a-million-tables.md#not-built) would slow each real failover.
