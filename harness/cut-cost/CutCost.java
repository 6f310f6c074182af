import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.FedcatClient;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.table.TableName;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the processor time that an unsecured node spends on a cut, in each form. Every form gets the same clients and
 * the same rate. What the node spends without readers is subtracted. journal/decisions/json-cuts.md says how to run it.
 */
public final class CutCost {
    private static final int CLIENTS = 400;
    private static final double MEAN_GAP_NANOS = 40e6;

    /** As in Tidewater's workload, this share of the cuts is asked for by a client that holds nothing. */
    private static final double COLD = 0.05;

    private static final List<String> FORMS = List.of(
            "stream", "binary", "list", "list+gzip", "list+gzip+etag", "flat", "flat+gzip", "flat+gzip+etag");

    private final URI node;
    private final TableName table;
    private final LongAdder cuts = new LongAdder();
    private final LongAdder bodyBytes = new LongAdder();
    private volatile boolean running;

    private CutCost(URI node, TableName table) {
        this.node = node;
        this.table = table;
    }

    /** The arguments are the node's URL, the table, the seconds for each form, and perhaps some of the forms. */
    public static void main(String[] args) throws Exception {
        CutCost cost = new CutCost(URI.create(args[0]), TableName.parse(args[1]));
        int seconds = Integer.parseInt(args[2]);
        List<String> forms = args.length > 3 ? List.of(args).subList(3, args.length) : FORMS;
        double before = cost.cpuSeconds();
        Thread.sleep(1000L * seconds);
        double idle = cost.cpuSeconds() - before;
        for (String form : forms) {
            cost.measure(form, seconds, idle);
        }
        System.exit(0);
    }

    private void measure(String form, int seconds, double idleCpuSeconds) throws Exception {
        ExecutorService threads = Executors.newCachedThreadPool();
        List<Future<?>> clients = new ArrayList<>();
        running = true;
        for (int i = 0; i < CLIENTS; i++) {
            Callable<?> client = form.equals("stream") ? this::readOnStream : () -> readOverHttp(form);
            clients.add(threads.submit(client));
        }
        Thread.sleep(4000);
        double before = cpuSeconds();
        cuts.reset();
        bodyBytes.reset();
        Thread.sleep(1000L * seconds);
        long count = cuts.sum();
        double micros = 1e6 * (cpuSeconds() - before - idleCpuSeconds) / count;
        System.out.printf(
                Locale.ROOT,
                "%-15s %6d cuts/s %7.1f us/cut %7d B/cut%n",
                form,
                count / seconds,
                micros,
                bodyBytes.sum() / count);
        running = false;
        for (Future<?> client : clients) {
            client.get();
        }
        threads.shutdown();
    }

    private Void readOnStream() {
        try (FedcatClient client =
                FedcatClient.connect(ClientOptions.of(List.of(node)).withoutDiscovery())) {
            client.cut(table).join();
            for (long due = System.nanoTime(); running; due = awaitNext(due)) {
                if (isCold()) {
                    client.forget(table);
                }
                client.cut(table).join();
                cuts.increment();
            }
        }
        return null;
    }

    private Void readOverHttp(String form) throws IOException {
        String path = form.startsWith("flat") ? "/v1/tables/" + table + "/cut" : "/v1/cut?table=" + table;
        String headers = (form.equals("binary") ? "Accept: " + CutPart.MEDIA_TYPE + "\r\n" : "")
                + (form.contains("gzip") ? "Accept-Encoding: gzip\r\n" : "");
        try (Socket socket = new Socket(node.getHost(), node.getPort())) {
            InputStream in = new BufferedInputStream(socket.getInputStream());
            String held = "";
            String condition = "";
            for (long due = System.nanoTime(); running; due = awaitNext(due)) {
                boolean cold = isCold();
                String request = "GET " + path + (cold ? "" : held) + " HTTP/1.1\r\nHost: node\r\n" + headers
                        + (cold ? "" : condition) + "\r\n";
                socket.getOutputStream().write(request.getBytes(ISO_8859_1));
                Map<String, String> head = readHead(in);
                byte[] body = in.readNBytes(Integer.parseInt(head.getOrDefault("content-length", "0")));
                if (form.equals("binary")) {
                    // Only this table changes, so the cut's version is the version at which the table last changed.
                    held = "@" + new ByteReader(body).number();
                } else if (form.contains("etag") && head.containsKey("etag")) {
                    condition = "If-None-Match: " + head.get("etag") + "\r\n";
                }
                cuts.increment();
                bodyBytes.add(body.length);
            }
        }
        return null;
    }

    private static Map<String, String> readHead(InputStream in) throws IOException {
        String status = readLine(in);
        if (!status.startsWith("HTTP/1.1 200") && !status.startsWith("HTTP/1.1 304")) {
            throw new IOException("expected a cut; found " + status);
        }
        Map<String, String> headers = new HashMap<>();
        for (String line = readLine(in); !line.isEmpty(); line = readLine(in)) {
            int colon = line.indexOf(':');
            headers.put(line.substring(0, colon).toLowerCase(Locale.ROOT), line.substring(colon + 2));
        }
        return headers;
    }

    private static String readLine(InputStream in) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = in.read(); next != '\n' && next >= 0; next = in.read()) {
            line.append((char) next);
        }
        return line.toString().strip();
    }

    private static boolean isCold() {
        return ThreadLocalRandom.current().nextDouble() < COLD;
    }

    private static long awaitNext(long lastDueNanos) {
        long due = lastDueNanos + (long) (MEAN_GAP_NANOS * ThreadLocalRandom.current().nextExponential());
        while (due - System.nanoTime() > 0) {
            LockSupport.parkNanos(due - System.nanoTime());
        }
        return due;
    }

    private double cpuSeconds() throws IOException {
        try (InputStream metrics = node.resolve("/metrics").toURL().openStream()) {
            return new String(metrics.readAllBytes(), ISO_8859_1)
                    .lines()
                    .filter(line -> line.startsWith("fedcat_process_cpu_seconds_total"))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }
    }
}
