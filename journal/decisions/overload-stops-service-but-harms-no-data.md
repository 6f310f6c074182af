# Overload stops service, but harms no data

Date: 2027-01-07. Area: catalog. Status: decided.

Five weaknesses that [the status](../runs/targets-at-3e28f9b0.md#where-service-stops) admits. An independent review asked whether any of them can lose data, give a wrong answer or let somebody in.
None can, by the arguments below, and none has been fixed. We read the code as it now is, and did not repeat the runs, which need a quiet machine.

Each of them only delays or drops messages, requests or threads. Raft, the gate and the read rounds use time only to decide when to try something, and never as evidence: there is no lease.
The simulation deals any delay and any loss. The catalog clock may run slow, which only makes claims and pins last longer.

| Weakness | Why the answers stay right | What remains |
|---|---|---|
| At the peak, a write starves until its id is forgotten | Its client is told *unknown*, never *refused*. The state machine looks an id's age up before it applies anything, so no late copy of a forgotten id takes effect | The writer must read a cut to learn what happened. Tables take turns in the leader's queue, but a write that is turned away keeps no place. A leader with a slow processor keeps the lead |
| Starved nodes do not recover from a reboot | A closed voter casts no vote and answers no client. An answer that comes after its second is dropped, which is the same as a lost one | They stay closed for as long as the answers are that late |
| Small nodes serve almost nothing under overload with TLS, and lose their leader | A refusal comes before any effect. A handshake that is not finished lets nobody in | Handshakes and consensus share the cores |
| A reader slows others, uses up handshakes, or holds the horizon | It reads only by its grants. A horizon that is held keeps more data, never less, and a tenant holds it for [`max_tenant_pin_ms`](../../docs/security.md#pins) at most | Cuts have no quota, though principals take turns. A flood of packets needs a firewall |
| Followers wait as little as 50 ms, and hold needless elections | An election is safe at any moment. A write that it interrupts is sent again under its id | It costs a failover. The wait is a sixth of `election_timeout_ms`, which can be raised. [D11](../bugs/catalog/the-leader-counted-writes-that-it-never-took.md#what-remains-of-d11) is the worst of it |
