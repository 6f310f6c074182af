package io.fedcat.harness.torture.workload;

import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.retention.Pin;
import java.util.Random;
import java.util.UUID;

/** Pins versions from just below the horizon to just past the newest, and reads through the pins until they are gone. */
record Pinner(Wire wire, Tables tables, long firstVersion) {
    private static final String NAME = "pinner";
    private static final int LONGEST_TTL_MS = 3000;
    private static final int READS = 5;

    void turn(Random random) {
        wire.reads().clock(NAME, wire.anyNode(random)).join().ifPresent(clock -> {
            String pin = tables.namespace() + "-" + UUID.randomUUID();
            Long version = switch (random.nextInt(5)) {
                case 0 -> null;
                case 1 -> clock.version() + random.nextInt(5);
                case 2 -> random.nextLong(clock.horizon(), clock.version() + 1);
                default -> Math.max(0, clock.horizon() + random.nextInt(-2, 10));
            };
            wire.writes()
                    .submit(NAME, new TakePin(pin, version, NAME, ttlMs(random)), random)
                    .ifPresent(pinned -> use(pinned.pin(), random));
        });
    }

    private void use(Pin pin, Random random) {
        for (int i = 0; i < READS; i++) {
            if (pin.version() >= firstVersion) {
                wire.reads()
                        .cut(NAME, wire.anyNode(random), tables.all(), pin.name())
                        .join();
            }
            Pace.sleepUpTo(LONGEST_TTL_MS / READS, random);
            if (Dice.oneIn(READS, random)) {
                wire.writes().submit(NAME, new RenewPin(pin.name(), ttlMs(random)), random);
            }
        }
        if (random.nextBoolean()) {
            wire.writes().submit(NAME, new ReleasePin(pin.name()), random);
        }
    }

    private static long ttlMs(Random random) {
        return random.nextInt(LONGEST_TTL_MS / 10, LONGEST_TTL_MS);
    }
}
