package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.eventually;
import static io.fedcat.local.net.PeerFrames.frame;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Checks;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.Keyring;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.local.Probe;
import io.fedcat.local.net.PeerFrames;
import io.fedcat.model.Headers;
import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Identity;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.access.Secret;
import io.fedcat.model.cluster.Listing;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Submission;
import io.fedcat.model.table.TableName;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.query.Query;
import io.fedcat.server.tls.Pem;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Who may speak to the peer port, and how that changes while the nodes run. */
class CertificatesIT {
    @RegisterExtension
    static final Testbed TESTBED = new Testbed();

    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Keyring keyring;
    private static String id;

    @BeforeAll
    static void start() {
        cluster = TESTBED.cluster(ClusterBuilder::secured);
        keyring = cluster.keyring().orElseThrow();
        id = cluster.node(0).config().cluster();
    }

    @Test
    void aStrangerWhoKnowsTheProtocolAndTheClustersIdGetsNoAnswer() throws Exception {
        Keyring foreign = Keyring.create(scratch.resolve("foreign"));

        assertThat(answers(socket(keyring.certify(id, member("n7"))), "n7")).isTrue();

        assertThat(answers(new Socket(), "n7")).as("without TLS").isFalse();
        assertThat(answers(
                        Probe.trusting(keyring.authority()).getSocketFactory().createSocket(), "n7"))
                .as("without a certificate")
                .isFalse();
        assertThat(answers(socket(foreign.certify(id, member("n7"))), "n7"))
                .as("of another authority")
                .isFalse();
        assertThat(answers(socket(keyring.certify("another", member("n7"))), "n7"))
                .as("of another cluster")
                .isFalse();
        assertThat(answers(socket(keyring.certify(id, member("n7"))), "n2"))
                .as("under another's name")
                .isFalse();
        assertThat(answers(socket(keyring.certify(id, member("n7"), List.of(), Duration.ofHours(-1))), "n7"))
                .as("expired")
                .isFalse();
    }

    @Test
    void aNodeSendsNothingToAStrangerThatIsAddedAsAVoter() throws Exception {
        // The authority is the cluster's own, so only the name gives it away.
        SecurityConfig other = keyring.certify("another", member("n8"));
        try (ServerSocket listener = context(other).getServerSocketFactory().createServerSocket(0)) {
            listener.setSoTimeout((int) Checks.PATIENCE.toMillis());

            new Http(cluster.leader()).send(Call.of("PUT", "/v1/voters/n8@127.0.0.1:1:" + listener.getLocalPort()));

            try (Socket dialled = listener.accept()) {
                assertThat(reads(dialled)).isFalse();
            }
        }
        assertThat(TESTBED.client(cluster).cluster().voters().join().voters()).hasSize(3);
    }

    @Test
    void aNodeThatIsNoVoterHasOnlyTheRightsOfItsCallers() throws Exception {
        FedcatClient operator = TESTBED.client(cluster);
        Secret secret = Secret.random();
        Grant reads = new Grant("mallory", Privilege.READ, new Scope("sandbox"));
        operator.submit(new ChangeAccess(
                        List.of(new AccessKey(secret.sha256(), "mallory", 0)), List.of(), List.of(reads), List.of()))
                .join()
                .orThrow();
        Submission promotion = Submission.of(
                operator.newRequestId().join(),
                ChangeAccess.addGrants(new Grant("mallory", Privilege.ADMIN, Scope.ALL)));

        for (String shown : List.of("", "Bearer " + secret.text())) {
            String denial = shown.isEmpty() ? "its caller's credential" : "forbidden";
            awaitReply(
                    MessageType.SUBMIT, Identity.OPERATOR.write(opening(shown)).raw(promotion.bytes()), denial);
            awaitReply(MessageType.CHANGE_VOTERS, opening(shown).raw("{\"remove\":\"n1\"}".getBytes(UTF_8)), denial);
            for (Query query :
                    List.of(Query.of(Query.Kind.BACKUP), Query.of(Query.Kind.CLAIMS, TableName.parse("a.b")))) {
                awaitReply(
                        MessageType.QUERY,
                        query.write(new ByteWriter().number(Long.MAX_VALUE).text(shown)),
                        denial);
            }
        }
        awaitReply(MessageType.RAFT, new ByteWriter(), "expected a voter");

        assertThat(operator.access().join().grants()).containsExactly(reads);
        assertThat(operator.cluster().voters().join().voters()).hasSize(3);
    }

    @Test
    void aNodeThatIsNoVoterCannotLeaveQuestionsWaitingOnAVoter() {
        long farAhead = 1L << 40;
        long term = 1;

        awaitReply(MessageType.AUDIT, new ByteWriter().number(farAhead).number(term), "expected a voter");
    }

    @Test
    void clientsAreSentToAReadReplicaOnlyWhileTheVotersFileNamesIt() throws IOException {
        LocalNode voter = cluster.node(0);
        Http api = new Http(voter);
        Member replica = member("r2");
        SecurityConfig stolen = keyring.certify(id, replica);
        byte[] announcement = new ByteWriter()
                .text(replica.toString())
                .text("")
                .number(List.of(NodeStatus.Role.values()).indexOf(NodeStatus.Role.REPLICA))
                .number(Listing.FULL_SHARE)
                .toArray();
        Callable<Boolean> isListed = () -> {
            reply(socket(stolen), "r2", voter, MessageType.ANNOUNCE, announcement);
            return api
                    .ask(Call.get("/v1/node").with(Headers.CATALOG, "?").with(Headers.NODES, "?"))
                    .header(Headers.NODES)
                    .map(Listing::parseAll)
                    .orElseThrow()
                    .stream()
                    .anyMatch(listing -> listing.url().equals(replica.url("https")));
        };
        eventually("the voter has heard it, and does not list it")
                .until(() -> !isListed.call()
                        && voter.status().orElseThrow().replicas().contains(replica));

        String before = Files.readString(voter.configFile());
        replace(voter.configFile(), new String(Json.write(voter.config().withReplica(replica)), UTF_8));
        eventually("it is listed").until(isListed);
        replace(voter.configFile(), before);
        eventually("it is no longer listed").until(() -> !isListed.call());
    }

    private static ByteWriter opening(String authorization) {
        return new ByteWriter().text("?").text(authorization);
    }

    /** Sends a request to the leader as a read replica would. The leader may change meanwhile. */
    private static void awaitReply(MessageType verb, ByteWriter request, String expected) {
        SecurityConfig replica = keyring.certify(id, member("r1"));
        eventually(verb + " is answered with: " + expected)
                .until(
                        () -> reply(socket(replica), "r1", cluster.leader(), verb, request.toArray()),
                        text -> text.contains(expected));
    }

    @Test
    void theAuthorityIsReplacedUnderLoad() throws Exception {
        Traffic traffic = TESTBED.traffic(cluster);
        Socket stolen = socket(keyring.certify(id, member("n7")));
        assertThat(answers(stolen, "n7")).isTrue();
        Keyring next = Keyring.create(scratch.resolve("next"));
        String nextAuthority = Files.readString(next.authority());

        replace(keyring.authority(), Files.readString(keyring.authority()) + nextAuthority);
        SecurityConfig newcomer = next.certify(id, member("n9"));
        for (LocalNode node : cluster.nodes()) {
            eventually("both are trusted").until(() -> answers(socket(newcomer), "n9", node));
        }
        for (LocalNode node : cluster.nodes()) {
            SecurityConfig renewed = next.certify(id, node.member());
            SecurityConfig used = requireNonNull(node.config().security());
            replace(Path.of(used.certificate()), Files.readString(Path.of(renewed.certificate())));
            eventually("half a renewal is ignored")
                    .until(() -> Files.readString(node.logFile()).contains("Keeping what was last read"));
            assertThat(node.status()).isPresent();
            replace(Path.of(used.privateKey()), Files.readString(Path.of(renewed.privateKey())));
        }
        Probe trustingNext = new Probe(next.credentials());
        for (LocalNode node : cluster.nodes()) {
            eventually("clients see the new one")
                    .until(() -> trustingNext
                            .get(node.url().resolve("/readyz"), 5000)
                            .isPresent());
        }
        replace(keyring.authority(), nextAuthority);
        replace(keyring.dir().resolve("ca.key"), Files.readString(next.dir().resolve("ca.key")));

        assertThat(reads(stolen)).as("a connection under the old authority").isFalse();
        traffic.awaitProgress();
        cluster.nodes().forEach(LocalNode::awaitServing);
        assertThat(cluster.nodes()).allMatch(node -> node.exitCode().isEmpty());
    }

    private static Member member(String name) {
        return new Member(name, "127.0.0.1", 1, 2);
    }

    private static void replace(Path file, String text) throws IOException {
        Files.move(Files.writeString(file.resolveSibling("draft"), text), file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static Socket socket(SecurityConfig files) throws IOException, GeneralSecurityException {
        return context(files).getSocketFactory().createSocket();
    }

    private static SSLContext context(SecurityConfig files) throws IOException, GeneralSecurityException {
        X509Certificate[] chain =
                Pem.certificates(Files.readString(Path.of(files.certificate()))).toArray(X509Certificate[]::new);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                Pem.keysOf(chain, Files.readString(Path.of(files.privateKey()))).getKeyManagers(),
                new TrustManager[] {Pem.trustIn(Files.readString(keyring.authority()))},
                null);
        return context;
    }

    private static boolean answers(Socket socket, String from) throws IOException {
        return answers(socket, from, cluster.node(0));
    }

    /** Asks for a node's status, as a peer would. */
    private static boolean answers(Socket socket, String from, LocalNode node) throws IOException {
        return reply(socket, from, node, MessageType.STATUS, new byte[0]).contains(id);
    }

    /** Empty if the node hangs up. */
    private static String reply(Socket socket, String from, LocalNode node, MessageType verb, byte[] request)
            throws IOException {
        TESTBED.closing(socket)
                .connect(new InetSocketAddress(
                        node.member().host(), node.member().peerPort()));
        socket.setSoTimeout((int) Checks.PATIENCE.toMillis());
        byte[] hello = PeerFrames.hello(id, member(from), node.name(), verb);
        try {
            socket.getOutputStream().write(frame(hello));
            socket.getOutputStream().write(frame(request));
            DataInputStream in = new DataInputStream(socket.getInputStream());
            return new String(in.readNBytes(in.readInt() + Long.BYTES + 1), UTF_8);
        } catch (SocketTimeoutException keptOpen) {
            throw keptOpen;
        } catch (IOException hungUp) {
            return "";
        }
    }

    /** Whether anything comes before the other end hangs up. */
    private static boolean reads(Socket socket) throws IOException {
        socket.setSoTimeout((int) Checks.PATIENCE.toMillis());
        try {
            return socket.getInputStream().read() >= 0;
        } catch (SocketTimeoutException keptOpen) {
            throw keptOpen;
        } catch (IOException hungUp) {
            return false;
        }
    }
}
