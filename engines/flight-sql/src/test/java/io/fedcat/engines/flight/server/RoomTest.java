package io.fedcat.engines.flight.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class RoomTest {
    private final List<String> ended = new ArrayList<>();

    @Test
    void callsThatHadTheirTurnMakeWayForAnotherPrincipal() throws InterruptedException {
        Room room = new Room(170, Duration.ZERO);
        hold(room, "first");
        hold(room, "second");

        assertThat(tryToTake(room, "ana")).isPresent();
        assertThat(ended).containsExactly("first");
    }

    @Test
    void aCallKeepsItsPartDuringItsTurn() throws InterruptedException {
        Room room = new Room(85, Duration.ofDays(1));
        hold(room, "first");

        assertThat(tryToTake(room, "ana")).isEmpty();
        assertThat(ended).isEmpty();
    }

    @Test
    void aPrincipalWaitsForItsOwnCalls() throws InterruptedException {
        Room room = new Room(85, Duration.ZERO);
        hold(room, "first");

        assertThat(tryToTake(room, "mallory")).isEmpty();
        assertThat(ended).isEmpty();
    }

    @Test
    void aPrincipalDoesNotWaitBehindAllOfAnothersCalls() throws Exception {
        Room room = new Room(85, Duration.ofDays(1));
        Admission.Held first = room.take("mallory", 84, () -> true, () -> {}).orElseThrow();
        List<String> served = new CopyOnWriteArrayList<>();
        List<FutureTask<?>> calls = new ArrayList<>();
        for (String principal : List.of("mallory", "mallory", "mallory", "ana")) {
            CompletableFuture<Boolean> isWaiting = new CompletableFuture<>();
            BooleanSupplier neverEnds = () -> {
                isWaiting.complete(true);
                return false;
            };
            FutureTask<?> call = new FutureTask<>(() -> {
                try (Admission.Held part =
                        room.take(principal, 84, neverEnds, () -> {}).orElseThrow()) {
                    return served.add(principal);
                }
            });
            calls.add(call);
            new Thread(call).start();
            isWaiting.join();
        }

        first.close();
        for (FutureTask<?> call : calls) {
            call.get();
        }

        assertThat(served).containsExactly("mallory", "ana", "mallory", "mallory");
    }

    private void hold(Room room, String call) throws InterruptedException {
        List<Admission.Held> part = new ArrayList<>();
        Runnable end = () -> {
            ended.add(call);
            part.get(0).close();
        };
        part.add(room.take("mallory", 84, () -> true, end).orElseThrow());
    }

    /** Gives up after it has looked three times. */
    private static Optional<Admission.Held> tryToTake(Room room, String principal) throws InterruptedException {
        AtomicInteger looks = new AtomicInteger();
        return room.take(principal, 5, () -> looks.incrementAndGet() > 3, () -> {});
    }
}
