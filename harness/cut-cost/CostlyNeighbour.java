import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.access.Secret;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.TableName;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Measures how long one principal waits for small cuts and commits while another, which may only read, asks a secured
 * node for costly cuts as fast as it can. journal/decisions/sharing-an-event-loop.md says how to run it.
 */
public final class CostlyNeighbour {
    private static final int CONNECTIONS = 16;

    /** Like tables, in a namespace of their own. */
    private record Tables(String namespace, int count, int columns, int sources) {}

    private static final Tables SMALL = new Tables("small", 300, 40, 2);
    private static final Tables MEDIUM = new Tables("medium", 300, 1500, 4);
    private static final Tables WIDE = new Tables("wide", 48, 5000, 16);

    /** @param pipelined how many requests a call stream sends at once, or 0 for JSON over HTTP */
    private record Attack(String name, Tables from, int tablesInCut, int pipelined) {}

    private static final List<Attack> ATTACKS = List.of(
            new Attack("wide-binary", WIDE, 12, 1),
            new Attack("wide-json", WIDE, 2, 0),
            new Attack("medium-json", MEDIUM, 1, 0),
            new Attack("many-json", SMALL, 32, 0),
            new Attack("many-binary", SMALL, 128, 100),
            new Attack("cheap-flood", SMALL, 1, 2000));

    private final URI node;
    private final Path authority;
    private final FedcatClient operator;
    private final LongAdder served = new LongAdder();
    private final LongAdder disconnections = new LongAdder();
    private volatile boolean running;

    private CostlyNeighbour(URI node, Path secrets) throws IOException {
        this.node = node;
        this.authority = secrets.resolve("ca.pem");
        String key = Files.readString(secrets.resolve("operator.secret")).strip();
        this.operator = FedcatClient.connect(
                ClientOptions.of(List.of(node)).withCredentials(new Credentials(() -> Optional.of(key), authority)));
    }

    /** The arguments are the node's URL, the directory that 'fedcat security init' filled, and the seconds for each attack. */
    public static void main(String[] args) throws Exception {
        CostlyNeighbour run = new CostlyNeighbour(URI.create(args[0]), Path.of(args[1]));
        int seconds = Integer.parseInt(args[2]);
        List.of(SMALL, MEDIUM, WIDE).forEach(run::create);
        String key = run.newReadersKey();
        run.timeHonestCalls("warm-up", seconds);
        run.timeHonestCalls("none", seconds);
        for (Attack attack : ATTACKS) {
            run.measure(attack, key, seconds);
        }
        System.exit(0);
    }

    /** A table that exists already is left as it is. */
    private void create(Tables tables) {
        for (int i = 0; i < tables.count; i++) {
            operator.submit(creation(new TableName(tables.namespace, "t" + i), tables.columns, tables.sources))
                    .join();
        }
    }

    private static Commit creation(TableName name, int columns, int sources) {
        return Commit.of(
                "operator",
                new CreateTable(
                        name,
                        IntStream.range(0, columns)
                                .mapToObj(i -> new ColumnSpec("c" + i, ColumnType.parse("int"), i == 0))
                                .toList(),
                        IntStream.range(0, sources)
                                .mapToObj(i -> SourceSpec.rows("s" + i, "/" + name + "/" + i, 1))
                                .toList()));
    }

    private String newReadersKey() {
        Secret secret = Secret.random();
        operator.submit(ChangeAccess.addGrants(new Grant("mallory", Privilege.READ, Scope.ALL)))
                .join();
        operator.submit(ChangeAccess.addKey(new AccessKey(secret.sha256(), "mallory", 0)))
                .join()
                .orThrow();
        return secret.text();
    }

    private void measure(Attack attack, String key, int seconds) throws Exception {
        ExecutorService threads = Executors.newCachedThreadPool();
        List<Future<?>> attackers = new ArrayList<>();
        running = true;
        for (int i = 0; i < CONNECTIONS; i++) {
            Callable<?> attacker = () -> attack(attack, key);
            attackers.add(threads.submit(attacker));
        }
        Thread.sleep(2000);
        timeHonestCalls(attack.name, seconds);
        running = false;
        for (Future<?> attacker : attackers) {
            attacker.get();
        }
        threads.shutdown();
    }

    private void timeHonestCalls(String label, int seconds) throws InterruptedException {
        List<Double> cuts = new ArrayList<>();
        List<Double> commits = new ArrayList<>();
        served.reset();
        disconnections.reset();
        for (long end = System.nanoTime() + seconds * 1_000_000_000L; System.nanoTime() - end < 0; ) {
            cuts.add(millisOf(() -> operator.cut(new TableName("small", "t0")).join()));
            Commit commit = creation(new TableName("honest", "t" + Long.toUnsignedString(System.nanoTime())), 2, 1);
            commits.add(millisOf(() -> operator.submit(commit).join().orThrow()));
        }
        System.out.printf(
                Locale.ROOT,
                "%-12s cut %s  commit %s  attacker %d cuts/s, %d disconnections%n",
                label,
                percentiles(cuts),
                percentiles(commits),
                served.sum() / seconds,
                disconnections.sum());
    }

    /** The pause keeps the call from falling into step with the node's event loop. */
    private static double millisOf(Runnable call) throws InterruptedException {
        Thread.sleep(ThreadLocalRandom.current().nextInt(1, 6));
        long start = System.nanoTime();
        call.run();
        return (System.nanoTime() - start) / 1e6;
    }

    private static String percentiles(List<Double> waits) {
        waits.sort(null);
        return String.format(
                Locale.ROOT, "p50 %6.2f p99 %7.2f ms", waits.get(waits.size() / 2), waits.get(waits.size() * 99 / 100));
    }

    /** A node that is short of memory for replies disconnects the clients that are slowest to read them. */
    private Void attack(Attack attack, String key) throws Exception {
        while (running) {
            try {
                attackOnOneConnection(attack, key);
            } catch (IOException disconnected) {
                disconnections.increment();
            }
        }
        return null;
    }

    private void attackOnOneConnection(Attack attack, String key) throws Exception {
        String headers = " HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer " + key + "\r\n";
        try (Socket socket = connect()) {
            DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
            if (attack.pipelined > 0) {
                send(socket, "GET /v1/stream" + headers + "Connection: upgrade\r\nUpgrade: fedcat-stream-2\r\n\r\n");
                readHead(in);
            }
            while (running) {
                if (attack.pipelined > 0) {
                    askOnStream(attack, socket, in);
                } else {
                    String query = pick(attack).stream().map(name -> "table=" + name).collect(Collectors.joining("&"));
                    // A node compresses only the tables that are asked for more than once.
                    for (int i = 0; i < 2; i++) {
                        send(socket, "GET /v1/cut?" + query + headers + "Accept-Encoding: gzip\r\n\r\n");
                        String head = readHead(in);
                        in.skipNBytes(Long.parseLong(head.replaceAll("(?is).*content-length: (\\d+).*", "$1")));
                        served.add(head.startsWith("HTTP/1.1 200") ? 1 : 0);
                    }
                }
            }
        }
    }

    private void askOnStream(Attack attack, Socket socket, DataInputStream in) throws IOException {
        ByteWriter burst = new ByteWriter();
        byte[] wanted = Wanted.encode(
                pick(attack).stream().map(name -> new Wanted(name, 0)).toList());
        for (int i = 0; i < attack.pipelined; i++) {
            new StreamRequest(0, StreamRequest.Kind.CUT, false, wanted).write(burst);
        }
        socket.getOutputStream().write(burst.toArray());
        for (int i = 0; i < attack.pipelined; i++) {
            int length = in.readInt();
            // These two bytes are the id 0 and the first byte of the status 200.
            served.add(in.readShort() == 200 ? 1 : 0);
            in.skipNBytes(length - Short.BYTES);
        }
    }

    private static List<TableName> pick(Attack attack) {
        int first = ThreadLocalRandom.current().nextInt(attack.from.count);
        return IntStream.range(first, first + attack.tablesInCut)
                .mapToObj(i -> new TableName(attack.from.namespace, "t" + i % attack.from.count))
                .toList();
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    private static String readHead(DataInputStream in) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
            head.append((char) in.readByte());
        }
        return head.toString();
    }

    private Socket connect() throws Exception {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null);
        try (var pem = Files.newInputStream(authority)) {
            trusted.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trusted);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        return tls.getSocketFactory().createSocket(node.getHost(), node.getPort());
    }
}
