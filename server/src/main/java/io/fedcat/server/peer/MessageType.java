package io.fedcat.server.peer;

/** What one node asks of another. Each verb has its own connection, so a snapshot never delays a read barrier. A greeting names the ordinal, so new verbs go at the end. */
public enum MessageType {
    /** The Raft library's messages. */
    RAFT,
    /** A read barrier's question: what is your term, and what have you revealed if you lead? */
    CONFIRM,
    /** A recovering voter's question: what does your disk hold? */
    REPORT,
    /** Any node's question to a voter: what is your running hash at this entry? */
    AUDIT,
    /** A client's request, passed on to the leader. */
    SUBMIT,
    /** An operator's change of the voters, likewise. */
    CHANGE_VOTERS,
    /** The console's question: how are you? */
    STATUS,
    /** Any node's word to a voter that it is there, and its question: who else is? */
    ANNOUNCE,
    /** A read replica's round: what has changed since the last entry that I have, and what are these tables? */
    FEED,
    /** A read replica's request for the keys and grants with which it starts. */
    COPY,
    /** A client's read that needs the whole catalog, passed on by a read replica. */
    QUERY,
    /** A read replica's request for the next part of a large reply. */
    CHUNK,
    /** A follower's question: do you lead, or have you too lost sight of the leader? */
    LOOK,
    /** A voter's question to another: how fast is your disk, and which voters do you reach? */
    HEALTH,
    /** A voter's call to a voter that it cannot reach, which the receiver passes on. */
    RELAY,
    /** A voter's question about the sender of a Raft message: who are your voters? Or else the signed words that introduce it. */
    VOTERS,
    /** An operator's raise of the format level, passed on to the leader. */
    RAISE_LEVEL;

    /** Whether the reply holds a part of the catalog, which a read replica of an earlier release could misread. */
    boolean feedsReplica() {
        return this == FEED || this == COPY || this == QUERY;
    }
}
