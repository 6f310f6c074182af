# Pins without writes

Date: 2027-01-04. Area: catalog. Status: decided.

## The problem

A served cut must stay readable for 10 minutes, also if the majority is lost meanwhile. Tidewater asks for 50,000 cuts a
second and the Fleet at peak for 1,000,000. Earlier research measured one Raft group at 180,000 commits a second.

## Options

The verdicts are by reasoning from those figures. Only the last option was built.

| A cut is pinned by | Verdict |
|---|---|
| A replicated lease for each cut | Every read becomes a write, and the Fleet's peak is over five times what the group carries |
| A lease that each client renews | Fewer writes, but they grow with the clients, and a client that forgets one reads deleted data |
| A list in the memory of the node that served it | The collector must hear from every node, so one dead node stops it or makes it unsafe |
| Keeping each version for 10 minutes after it was made | Wrong: in an idle catalog a version is served for days after it was made |
| Keeping each version for 10 minutes after it was superseded | No write for a cut. It keeps versions that nobody read |

## How it works

The leader appends a tick four times a second, with a reading of the catalog clock and the version that it had applied
before it took that reading. Every lower version was superseded by then. The horizon moves to that version once the
retention time and a margin have passed: a twentieth of the retention, and at least a second.

- A commit's own stamp would not do. An entry can be committed long after it was stamped, and until then its predecessor
  is still served as the newest. `HorizonTest` has that case.
- Only a tick moves the horizon. So without a majority nothing new becomes deletable.
- Retention never falls, because cuts already served were promised the longer time.
- A tick looks only at what is due: marks, claims, pins, tombstones and outcomes are each ordered by when they end. Ten
  minutes are about 2,500 marks, however many tables or commits there are.

A job that needs longer takes a named pin, which is a write. A cut read through it is promised what is left of the pin
less a second, since the clock in the state trails the leader's.

## The price

Every version of the last 10.5 minutes is kept: see [history-as-changes.md](history-as-changes.md). A named pin holds the
horizon for the whole catalog, not only for the tables that its holder reads.

## A pin that holds too much

A named pin keeps every commit since its version. A day of Tidewater is about 2 GB by our figure of 641 bytes a commit, so one
forgotten pin filled the heap until the leader turned all commits away. The verdicts are by reasoning.

| Option | Verdict |
|---|---|
| A pin keeps a copy of its own version, and the horizon goes on | Cheap for one pin. But a pin covers the whole catalog, so 10,000 pins may be 10,000 copies, and a limit is needed all the same |
| Refuse renewals once history is large | A pin that was granted for a day needs none |
| Shorter pins | Punishes a quiet catalog, where a day costs nothing |
| The leader ends the pins that hold more than a share of its heap | Chosen. The holder's scan fails, and nobody else notices |

The leader decides and the log carries only the version, so replicas with different heaps still agree.
