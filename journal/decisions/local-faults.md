# Faults on one machine, without root

Date: 2027-01-04. Area: testing. Status: decided.

## The problem

Tests, the demo and the benchmark need real processes that can be killed, frozen and cut off. They must run without
root, several at once, and leave nothing behind. The choices below were reasoned, and then tested; none was measured
against its alternative.

## Cutting a link

Packet filters and network namespaces need root. So each node dials each peer through a TCP proxy of its own, by the
`routes` of its configuration. A proxy sees a stream, not packets, which leaves three ways to lose traffic:

- **Close the connection.** Both ends learn of it at once. That is a kinder fault than a partition, which is silent.
- **Hold the bytes, and deliver them on healing.** TCP does that in a short outage. But a test that cuts B off, saves a
  commit on A and C, kills A and heals would then hand B the very commit that it is meant to lack.
- **Discard them**, pass nothing more in that direction, and close the connection on healing. This was chosen. Late
  delivery is a separate fault, `delay`.

A node's replies travel on connections that its peer opened. So "A cannot reach B" drops the requests of one proxy and
the replies of another.

Unlike a real one-way fault, this one lets connections open and TCP's acknowledgements pass. The other direction so
keeps working for as long as the fault lasts.

## Leaving no process behind

A shutdown hook does not run after SIGKILL. A node could watch its parent, but not while frozen, and that would put test
code in the server. So each cluster has a shell that reads the nodes' pids from a pipe. When the owner dies, the kernel
closes the pipe and the shell kills them. If the shell is killed too, the nodes stay.

## Ports

Binding port 0 and closing it gives a port from the kernel's own range, which any outgoing connection may take while the
node is down. So ports come from below that range. To keep two clusters from choosing the same one, each holds the UDP
port of that number. Lock files would do the same, but would be left behind. Programs that know nothing of this can
still take a port; `start` then says so.

## Knowing that a signal has landed

`kill -STOP` returns when the signal is sent, not when the last thread has stopped. A test that no cut is served after
the freeze could then blame the catalog for an answer that was fair. So `freeze` reads the state of every thread from
`/proc`. Likewise `kill` waits until the node's ports are free.
