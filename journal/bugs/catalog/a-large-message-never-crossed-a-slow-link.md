# A large message never crossed a slow link

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D10.

Bug D10. Found by independent tests of the nodes and of the catalog.

**How it showed.** A voter on 16 Mbit/s served nothing after three large commits, nor a replica on 2 Mbit/s after a burst. The Java client never got a cut that took over 3 s to arrive.

**Cause.** Silence meant that no whole reply had come. So a message was given up while it moved, and sent again from its start.

**Fix.** - Between nodes, no call times out while a frame is arriving slowly in either direction. A sender cannot see that, so the receiver tells it, in an empty frame with the id 0.
  A relay sends the same while it waits, since only it can see the second link. A frozen or dead peer sends nothing, and is noticed as before.
- The Java client counts silence from the last byte that it read, on the call stream and over HTTP. It cannot see its own request arrive, so it allows a further second for each 64 KB of it.
  A large commit therefore still needs an uplink of about half a megabit a second.

**Test.** `SlowLinksTest`, and the two tests of `NodeConnectionsTest` whose names end in `WhileItsBytesAreComing`.

**Cost.** A peer that dies in the middle of a slow frame is noticed up to a second later. A client keeps a dead connection for a minute if it has sent 4 MB on it, and asks other nodes meanwhile.
The peer protocol is now `fedcat-peer-3`, so nodes of this release and of the one before do not talk.
