# An upgraded leader never served

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: N182.

Bug N182, which [the fix of N150](a-leader-that-went-wrong-served-until-the-next-comparison.md) brought in. Found by an independent test of that fix.

**How it showed.** One voter of a cluster of `2d9fe125` was upgraded. Once it led, all three healthy voters answered 503, and it kept the lead.

**Cause.** The peers' messages had changed, but the protocol's name had not. So the nodes talked, and the earlier ones never gave the answer that the leader waited for.

**Fix.** The protocol is `fedcat-peer-4`. The two builds refuse each other, so an upgraded node cannot lead earlier ones, and is not ready until a majority has been upgraded.

**Test.** `FormatsTest.theGreetingOfAPeerThatCannotCorroborateALeader`.

**Cost.** An upgrade from that build is not a rolling one. Since the disks' format has changed too, it [goes by a backup](../../../docs/runbook.md#an-upgrade).
