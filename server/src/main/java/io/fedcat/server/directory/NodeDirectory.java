package io.fedcat.server.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.cluster.Listing;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.admission.RecentRate;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every node announces itself to every voter, twice a second, and is told whom else that voter has heard from. All of it
 * happens on the peer loop. Any thread may read the results.
 */
public final class NodeDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(NodeDirectory.class);

    private static final long ANNOUNCE_EVERY_MS = 500;
    private static final long TIMEOUT_MS = 1000;
    private static final long FORGET_AFTER_NANOS = SECONDS.toNanos(3);
    private static final int MAX_NODES = 1024;

    /** A fresh JVM is slow until it has compiled its code, so a new replica asks for its readers a tenth at a time. */
    private static final int ANNOUNCEMENTS_PER_TENTH = 2;

    /** With this many replicas for each voter, feeding them is work enough, and the voters ask for no readers. */
    private static final int REPLICAS_THAT_FILL_A_VOTER = 6;

    /** A leader also parses and answers every write. For each so many commits a second it gets a tenth fewer readers. */
    private static final int COMMITS_PER_TENTH = 11_000;

    private static final int MOST_TENTHS_FOR_COMMITS = 6;

    private record Heard(NodeAnnouncement presence, long atNanos) {}

    private final NodeConfig config;
    private final Network peers;
    private final @Nullable Supplier<List<Member>> loggedVoters;
    private final Predicate<Member> trustedReplicas;

    private final Map<String, Heard> heard = new HashMap<>();

    private volatile List<Member> reportedVoters = List.of();
    private volatile List<NodeAnnouncement> present = List.of();
    private volatile String listings = "";
    private NodeAnnouncement own;
    private int announcementsAsReplica;
    private boolean left;
    private final RecentRate commits = new RecentRate(System.nanoTime());
    private long version;

    private NodeDirectory(
            NodeConfig config,
            Network peers,
            @Nullable Supplier<List<Member>> loggedVoters,
            Predicate<Member> trustedReplicas) {
        this.config = config;
        this.peers = peers;
        this.loggedVoters = loggedVoters;
        this.trustedReplicas = trustedReplicas;
        this.own = new NodeAnnouncement(config.member(), config.zoneName(), NodeStatus.Role.CLOSED, 0);
    }

    /** @param trustedReplicas those that may be named to clients */
    public static NodeDirectory ofVoter(
            NodeConfig config, Network peers, Supplier<List<Member>> voters, Predicate<Member> trustedReplicas) {
        return new NodeDirectory(config, peers, voters, trustedReplicas);
    }

    /** It looks for the voters among the peers of its configuration, and then goes by what they say. */
    public static NodeDirectory ofReplica(NodeConfig config, Network peers) {
        return new NodeDirectory(config, peers, null, namedByAVoter -> true);
    }

    public void start(Supplier<NodeStatus> ownStatus) {
        // A node's role is behind the library's lock, which the peer loop must not wait for.
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fedcat-roster", true))
                .scheduleWithFixedDelay(
                        () -> {
                            NodeStatus status = ownStatus.get();
                            peers.loop().execute(() -> {
                                countCommits(status.version());
                                var unused = announce(status.role());
                            });
                        },
                        0,
                        ANNOUNCE_EVERY_MS,
                        MILLISECONDS);
    }

    /** Completes once each voter has been told, or could not be. */
    public CompletableFuture<Void> leave() {
        return CompletableFuture.runAsync(() -> left = true, peers.loop())
                .thenComposeAsync(unused -> announce(NodeStatus.Role.OUTSIDER), peers.loop());
    }

    public List<Member> voters() {
        return loggedVoters == null ? reportedVoters : loggedVoters.get();
    }

    /** The voters that were heard from lately and have caught up, beginning with those in this node's zone. */
    public List<Member> votersByNearness() {
        return present.stream()
                .filter(NodeAnnouncement::canFeed)
                .sorted(Comparator.comparing(voter -> !voter.zone().equals(config.zoneName())))
                .map(NodeAnnouncement::member)
                .toList();
    }

    /** The read replicas that have caught up and were heard from lately, also those to which no client may be sent. */
    public List<Member> replicas() {
        return serving().map(NodeAnnouncement::member).toList();
    }

    /** The voters, and all who were heard from lately and take part or are about to. */
    public Stream<Member> participants() {
        return Stream.concat(
                voters().stream(),
                present.stream()
                        .filter(node -> node.role() != NodeStatus.Role.OUTSIDER)
                        .map(NodeAnnouncement::member));
    }

    /** Whether a read replica, or a node that is catching up and may be one, was heard from lately. */
    public boolean mayHaveReplicas() {
        for (NodeAnnouncement node : present) {
            if (node.role() == NodeStatus.Role.REPLICA || node.role() == NodeStatus.Role.CATCHING_UP) {
                return true;
            }
        }
        return false;
    }

    /** All who were heard from lately, by name. The list is replaced when something in it changes, and only then. */
    public List<NodeAnnouncement> present() {
        return present;
    }

    /** The nodes as {@link Listing}s between commas. A voter is listed even while it is down. */
    public String listings() {
        return listings;
    }

    /** A certificate vouches for one name, so its holder gets one entry, however many addresses it announces. */
    public CompletableFuture<byte[]> answer(Member sender, byte[] announcement) {
        NodeAnnouncement announced = NodeAnnouncement.read(new ByteReader(announcement));
        if (!announced.member().equals(sender)) {
            return CompletableFuture.failedFuture(ErrorCode.FORBIDDEN.exception(
                    "expected %s to announce itself; found %s", sender, announced.member()));
        }
        if (announced.role() == NodeStatus.Role.REPLICA && !trustedReplicas.test(sender) && !isServing(sender.name())) {
            LOG.warn("No client is sent to the read replica {}, because security.replicas does not name it", sender);
        }
        note(announced);
        publish();
        List<NodeAnnouncement> passedOn = present.stream()
                .filter(each -> each.member().equals(config.member()) || trustedReplicas.test(each.member()))
                .toList();
        return CompletableFuture.completedFuture(new ByteWriter()
                .list(own.canFeed() ? voters() : List.of(), (out, voter) -> out.text(voter.toString()))
                .list(passedOn, (out, presence) -> presence.write(out))
                .toArray());
    }

    CompletableFuture<Void> announce(NodeStatus.Role role) {
        announcementsAsReplica = role == NodeStatus.Role.REPLICA ? announcementsAsReplica + 1 : 0;
        int share = Math.min(10, 1 + announcementsAsReplica / ANNOUNCEMENTS_PER_TENTH) * Listing.FULL_SHARE / 10;
        own = new NodeAnnouncement(config.member(), config.zoneName(), left ? NodeStatus.Role.OUTSIDER : role, share);
        note(own);
        publish();
        byte[] announcement = own.write(new ByteWriter()).toArray();
        return CompletableFuture.allOf(audience()
                        .map(voter -> peers.call(voter, MessageType.ANNOUNCE, announcement, TIMEOUT_MS)
                                .thenAccept(reply -> told(voter, reply)))
                        .toArray(CompletableFuture<?>[]::new))
                .exceptionally(someAreDown -> null);
    }

    /** What a node loads or replays while it catches up says nothing of the present rate. */
    void countCommits(long newVersion) {
        commits.add(
                own.canFeed() || own.role() == NodeStatus.Role.REPLICA ? Math.max(0, newVersion - version) : 0,
                System.nanoTime());
        version = newVersion;
    }

    private Stream<Member> audience() {
        boolean searching = config.replica() && present.stream().noneMatch(NodeAnnouncement::canFeed);
        return Stream.concat(voters().stream(), searching ? config.peers().stream() : Stream.of())
                .distinct()
                .filter(voter -> !voter.equals(config.member()));
    }

    /** Only replicas take a voter's word, and they pass nothing on, so no rumour outlives its subject. */
    private void told(Member teller, byte[] reply) {
        if (config.replica()) {
            ByteReader in = new ByteReader(reply);
            List<Member> voters = in.list(voter -> Member.parse(voter.text()));
            reportedVoters = voters.isEmpty() ? reportedVoters : voters;
            // A voter counts as present only by its own word, so that none is chosen to feed that is out of reach.
            // Any node can announce a voter's role, so that too is believed only of the teller.
            in.list(NodeAnnouncement::read).stream()
                    .filter(each -> each.member().equals(teller)
                            || (!each.canFeed() && !reportedVoters.contains(each.member())))
                    .forEach(this::note);
            note(own);
            publish();
        }
    }

    private void note(NodeAnnouncement presence) {
        String name = presence.member().name();
        if (heard.size() < MAX_NODES || heard.containsKey(name)) {
            heard.put(name, new Heard(presence, System.nanoTime()));
        }
    }

    private void publish() {
        heard.values().removeIf(each -> System.nanoTime() - each.atNanos > FORGET_AFTER_NANOS);
        List<NodeAnnouncement> now = heard.values().stream()
                .map(Heard::presence)
                .sorted(Comparator.comparing(presence -> presence.member().name()))
                .toList();
        if (!now.equals(present)) {
            present = now;
        }
        List<Member> voters = voters();
        List<NodeAnnouncement> listed =
                serving().filter(each -> trustedReplicas.test(each.member())).toList();
        int room = Math.max(1, voters.size()) * REPLICAS_THAT_FILL_A_VOTER;
        int voterShare = Listing.FULL_SHARE * Math.max(0, room - listed.size()) / room;
        int tenthsLess =
                (int) Math.min(MOST_TENTHS_FOR_COMMITS, commits.perSecond(System.nanoTime()) / COMMITS_PER_TENTH);
        int leaderShare = voterShare * (10 - tenthsLess) / 10;
        listings = Listing.format(Stream.concat(
                        voters.stream()
                                .map(voter -> new Listing(
                                        config.urlOf(voter), zoneOf(voter), leads(voter) ? leaderShare : voterShare)),
                        listed.stream()
                                .map(each -> new Listing(config.urlOf(each.member()), each.zone(), each.share())))
                .toList());
    }

    private Stream<NodeAnnouncement> serving() {
        return present.stream().filter(presence -> presence.role() == NodeStatus.Role.REPLICA);
    }

    private boolean isServing(String name) {
        return serving().anyMatch(replica -> replica.member().name().equals(name));
    }

    private boolean leads(Member voter) {
        Heard last = heard.get(voter.name());
        return last != null && last.presence.role() == NodeStatus.Role.LEADER;
    }

    private String zoneOf(Member voter) {
        Heard last = heard.get(voter.name());
        return last == null ? "" : last.presence.zone();
    }
}
