package io.fedcat.acceptance.client;

import static io.fedcat.acceptance.support.Checks.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.ClientOptions;
import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.net.Proxy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A distant client has several requests for cuts in flight, and still keeps promise 3.4. */
class OverlappingRequestsIT {
    private static final Duration DISTANCE = Duration.ofMillis(400);

    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aRequestThatOvertakesAnEarlierRequestDeliversNoOlderCut() throws IOException {
        LocalCluster cluster = testbed.cluster(1);
        Events events = Events.create(testbed.client(cluster), 1);
        Proxy distant = testbed.closing(Proxy.to(cluster.leader().url()));
        distant.replies().delay(DISTANCE);
        Reordering path = testbed.closing(new Reordering(distant.url()));
        FedcatClient client =
                testbed.client(ClientOptions.of(List.of(path.url())).withoutDiscovery());
        for (int i = 0; i < 3; i++) {
            client.cut(events.name()).join();
        }
        List<String> delivered = new CopyOnWriteArrayList<>();

        path.holdNext.set(true);
        CompletableFuture<PinnedCut> first = client.cut(events.name());
        first.thenRun(() -> delivered.add("first"));
        path.held.join();
        long repliesBefore = path.replyBytes;
        CompletableFuture<PinnedCut> second = client.cut(events.name());
        CompletableFuture<Void> both = second.thenRun(() -> delivered.add("second"));
        eventually("the second request is answered").until(() -> path.replyBytes > repliesBefore);
        assertThat(first).as("the cut whose request is held").isNotDone();
        long saved = events.save(events.addColumn("note"));
        path.release();

        both.join();
        assertThat(first.join().version()).isEqualTo(saved);
        assertThat(second.join().version()).isEqualTo(saved);
        assertThat(delivered).containsExactly("first", "second");
    }

    /** Passes one connection on, but can hold a request back while later requests go past. */
    private static final class Reordering implements AutoCloseable {
        final AtomicBoolean holdNext = new AtomicBoolean();
        final CompletableFuture<byte[]> held = new CompletableFuture<>();
        volatile long replyBytes;

        private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        private final Socket node;

        private interface Io {
            void run() throws IOException;
        }

        Reordering(URI to) throws IOException {
            node = new Socket(to.getHost(), to.getPort());
            inBackground(() -> {
                try (Socket client = listener.accept()) {
                    inBackground(() -> passReplies(client));
                    passRequests(client);
                }
            });
        }

        URI url() {
            return URI.create("http://127.0.0.1:" + listener.getLocalPort());
        }

        void release() throws IOException {
            node.getOutputStream().write(held.join());
        }

        @Override
        public void close() throws IOException {
            listener.close();
            node.close();
        }

        private void passRequests(Socket client) throws IOException {
            byte[] bytes = new byte[4096];
            for (int count; (count = client.getInputStream().read(bytes)) > 0; ) {
                if (holdNext.getAndSet(false)) {
                    held.complete(Arrays.copyOf(bytes, count));
                } else {
                    node.getOutputStream().write(bytes, 0, count);
                }
            }
        }

        private void passReplies(Socket client) throws IOException {
            byte[] bytes = new byte[4096];
            long total = 0;
            for (int count; (count = node.getInputStream().read(bytes)) > 0; ) {
                total += count;
                replyBytes = total;
                client.getOutputStream().write(bytes, 0, count);
            }
        }

        private void inBackground(Io task) {
            Thread thread = new Thread(() -> {
                try {
                    task.run();
                } catch (IOException e) {
                    if (!listener.isClosed()) {
                        throw new UncheckedIOException(e);
                    }
                }
            });
            thread.setDaemon(true);
            thread.start();
        }
    }
}
