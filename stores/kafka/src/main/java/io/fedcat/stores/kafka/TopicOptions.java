package io.fedcat.stores.kafka;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.location.Address;
import java.util.Set;

/**
 * The options in a topic's location.
 *
 * <p>All are off by default. None has a gain that was measured.
 *
 * @param trims {@code trim=true}: the collector deletes the records that have moved, which frees the brokers' disks. It is off
 *     because other consumers may still need them. Turn it on if only tables read the topic. See journal/decisions/checking-a-log.md.
 * @param ignoresGaps {@code gaps=ignore}: a range from which compaction has removed records reads as those that are left, so
 *     that they can still move. It is off because it hides lost rows. Turn it on only until the remains of an accidental
 *     compaction have moved. See journal/decisions/checking-a-log.md.
 * @param acceptsRetention {@code retention=accept}: the topic may delete records by their age or its size, so that a topic
 *     whose settings are not yours can be used. It is off because records are lost if the movers fall behind. Turn it on if
 *     the retention far exceeds any outage. See journal/bugs/stores/a-topics-retention-deleted-confirmed-rows.md.
 */
record TopicOptions(boolean trims, boolean ignoresGaps, boolean acceptsRetention) {
    static final Set<String> NAMES = Set.of("trim", "gaps", "retention");

    static TopicOptions of(Address address) {
        return new TopicOptions(
                isOn(address, "trim", "false", "true"),
                isOn(address, "gaps", "check", "ignore"),
                isOn(address, "retention", "refuse", "accept"));
    }

    private static boolean isOn(Address address, String name, String off, String on) {
        String value = address.options().getOrDefault(name, off);
        if (!value.equals(on) && !value.equals(off)) {
            throw new StoreException(
                    "expected %1$s=%2$s or %1$s=%3$s; found %1$s=%4$s".formatted(name, on, off, value));
        }
        return value.equals(on);
    }
}
