package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplyMemoryTest {
    private static final long MIB = 1 << 20;

    private final List<String> disconnected = new ArrayList<>();
    private long nanos;
    private final ReplyMemory memory = new ReplyMemory(100 * MIB, () -> nanos);

    @Test
    void onePrincipalLeavesRoomForTheOthers() {
        client("mallory", "first").growTo(50 * MIB);

        assertThatThrownBy(() -> client("mallory", "second").growTo(MIB)).hasMessageContaining("no room");
        client("ana", "honest").growTo(25 * MIB);
    }

    @Test
    void aClientThatStoppedReadingGivesWayToItsOwnPrincipalSoonAndToOthersLater() {
        client("ana", "frozen").awaitReading(50 * MIB);
        client("bo", "frozen too").awaitReading(25 * MIB);
        nanos += SECONDS.toNanos(2);

        assertThatThrownBy(() -> client("cy", "other").growTo(20 * MIB)).hasMessageContaining("no room");
        assertThat(disconnected).isEmpty();

        ReplyMemory.Reservation next = client("ana", "next");
        next.growTo(20 * MIB);
        next.release();
        assertThat(disconnected).containsExactly("frozen");

        nanos += SECONDS.toNanos(30);
        client("cy", "other").growTo(50 * MIB);
        assertThat(disconnected).containsExactly("frozen", "frozen too");
    }

    @Test
    void aClientThatKeepsReadingIsNotDisconnected() {
        ReplyMemory.Reservation slow = client("ana", "slow");
        slow.awaitReading(50 * MIB);
        nanos += SECONDS.toNanos(60);
        slow.awaitReading(49 * MIB);

        client("ana", "late").awaitReading(10 * MIB);

        assertThat(disconnected).containsExactly("late");
    }

    private ReplyMemory.Reservation client(String principal, String name) {
        return memory.reservationFor(principal, () -> disconnected.add(name));
    }
}
