package io.fedcat.local.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ValueRange;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Scanner;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A loopback TCP port, set aside for a process that will come and go.
 *
 * <p>The TCP port itself cannot be held while that process is down, so the UDP port of the same number is held in its
 * place. Everyone who reserves ports this way respects that, and the kernel lets go of it if we die.
 */
public final class Port implements AutoCloseable {
    public static final String HOST = "127.0.0.1";

    private static final int LOWEST = 12_000;
    private static final int HIGHEST = 65_000;
    private static final int TURN_MS = 20;

    private final DatagramSocket marker;
    private final int number;

    private Port(DatagramSocket marker) {
        this.marker = marker;
        this.number = marker.getLocalPort();
    }

    public static Port reserveAny() {
        return reserveOutside(ephemeral(), Instant.now());
    }

    /** It takes one of those ports only if it finds no other. */
    static Port reserveOutside(ValueRange avoided, Instant now) {
        IntPredicate isAvoided = avoided::isValidValue;
        return IntStream.concat(inTurn(isAvoided.negate(), now), inTurn(isAvoided, now))
                .mapToObj(Port::reserve)
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("Found no free port on " + HOST));
    }

    /** That port, unless it is in use or reserved. */
    public static Optional<Port> reserve(int number) {
        Port port;
        try {
            port = new Port(new DatagramSocket(loopback(number)));
        } catch (IOException reserved) {
            return Optional.empty();
        }
        if (!isFree(number)) {
            port.close();
            return Optional.empty();
        }
        return Optional.of(port);
    }

    /** Whether a process could listen on that port now. */
    public static boolean isFree(int number) {
        try (ServerSocket probe = new ServerSocket()) {
            probe.setReuseAddress(true);
            probe.bind(loopback(number));
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }

    static InetSocketAddress loopback(int number) {
        return new InetSocketAddress(NetUtil.LOCALHOST4, number);
    }

    public int number() {
        return number;
    }

    /** Whether a process takes connections on it now. */
    public boolean isListenedOn() {
        try (Socket socket = new Socket(NetUtil.LOCALHOST4, number)) {
            return socket.isConnected();
        } catch (IOException refused) {
            return false;
        }
    }

    @Override
    public void close() {
        marker.close();
    }

    /**
     * Nothing holds the ports of a detached cluster while it is down. So all processes go round the ports by the clock, and
     * those that were taken a while ago are left alone for minutes.
     */
    private static IntStream inTurn(IntPredicate wanted, Instant now) {
        int[] numbers = IntStream.rangeClosed(LOWEST, HIGHEST).filter(wanted).toArray();
        long turn = now.toEpochMilli() / TURN_MS;
        return IntStream.range(0, numbers.length).map(step -> numbers[Math.floorMod(turn + step, numbers.length)]);
    }

    /** The kernel hands these to outgoing connections, and one could take a dead node's place. */
    private static ValueRange ephemeral() {
        try (Scanner range = new Scanner(Path.of("/proc/sys/net/ipv4/ip_local_port_range"), US_ASCII)) {
            return ValueRange.of(range.nextInt(), range.nextInt());
        } catch (IOException | NoSuchElementException notLinux) {
            return ValueRange.of(32_768, HIGHEST);
        }
    }
}
