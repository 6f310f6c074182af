package io.fedcat.server.write;

/** What a voter does writes with while it leads. */
public record LeaderServices(Proposer proposer, Membership membership) {}
