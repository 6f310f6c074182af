package io.fedcat.local.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProxyTest {
    private ServerSocket listener;
    private Proxy proxy;
    private Socket caller;
    private Socket callee;

    @BeforeEach
    void connectThroughAProxy() throws IOException {
        listener = new ServerSocket();
        listener.bind(Port.loopback(0));
        proxy = Proxy.to(Port.HOST, listener.getLocalPort());
        connect();
    }

    @AfterEach
    void close() throws IOException {
        caller.close();
        callee.close();
        proxy.close();
        listener.close();
    }

    @Test
    void carriesMoreThanItsBuffersHoldAndThenTheClose() throws IOException {
        byte[] sent = new byte[32 << 20];
        new Random(1).nextBytes(sent);
        CompletableFuture.runAsync(() -> {
            try (Socket sender = caller) {
                sender.getOutputStream().write(sent);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });

        assertThat(callee.getInputStream().readAllBytes()).isEqualTo(sent);
    }

    @Test
    void losesOneDirectionAndCarriesTheOther() throws IOException {
        proxy.replies().drop();
        callee.getOutputStream().write(1);
        caller.getOutputStream().write(2);

        assertThat(callee.getInputStream().read()).isEqualTo(2);
        assertSilent(caller);
    }

    @Test
    void neverLetsAStreamGoOnAfterAGap() throws IOException {
        proxy.requests().drop();
        caller.getOutputStream().write(1);
        assertSilent(callee);
        proxy.heal();

        // Should the proxy have been slow to read the first byte, it loses nothing, which is no gap either.
        caller.getOutputStream().write(2);
        assertThat(callee.getInputStream().read()).isIn(-1, 1);
    }

    @Test
    void keepsACloseSecretUntilHealed() throws IOException {
        proxy.replies().drop();
        callee.close();
        assertSilent(caller);

        proxy.heal();
        assertThat(caller.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void sparesAConnectionThatLostNothing() throws IOException {
        proxy.requests().drop();
        proxy.heal();

        caller.getOutputStream().write(1);
        assertThat(callee.getInputStream().read()).isEqualTo(1);
    }

    @Test
    void keepsTheOrderWhenADelayEnds() throws IOException {
        proxy.requests().delay(Duration.ofMillis(200));
        long start = System.nanoTime();
        caller.getOutputStream().write(1);
        assertThat(callee.getInputStream().read()).isEqualTo(1);
        assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThanOrEqualTo(Duration.ofMillis(200));

        caller.getOutputStream().write(2);
        callee.getOutputStream().write(0);
        assertThat(caller.getInputStream().read()).isZero();
        proxy.heal();
        caller.getOutputStream().write(3);
        assertThat(callee.getInputStream().readNBytes(2)).containsExactly(2, 3);
    }

    @Test
    void hangsUpWhenNothingListensBehindIt() throws IOException {
        listener.close();

        try (Socket late = new Socket(proxy.url().getHost(), proxy.url().getPort())) {
            assertThat(late.getInputStream().read()).isEqualTo(-1);
        }
    }

    private void connect() throws IOException {
        caller = new Socket(proxy.url().getHost(), proxy.url().getPort());
        callee = listener.accept();
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(200);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(0);
    }
}
