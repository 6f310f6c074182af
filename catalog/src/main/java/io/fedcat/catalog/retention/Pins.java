package io.fedcat.catalog.retention;

import io.fedcat.catalog.budget.Shares;
import io.fedcat.catalog.budget.Use;
import io.fedcat.catalog.collections.Intact;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.catalog.snapshot.Values;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.error.DamagedMemory;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.retention.Pin;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** The live named pins. */
public final class Pins {
    public static final Pins EMPTY = none(0);

    /** The deadline of a pin whose principal may read all tables. */
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    private static final long PIN_BYTES = 400;

    private final TreePMap<String, Pin> byName;
    private final TreePSet<Pin> byExpiry;
    private final TreePSet<Pin> byVersion;
    private final TreePMap<String, Integer> countByPrincipal;
    private final TreePMap<String, Terms> terms;
    private final Shares charges;
    private final long lastToken;

    /** What is kept beside a pin. */
    private record Terms(long deadlineMs, long checksum) {
        static Terms of(Pin pin, long deadlineMs) {
            long numbers = pin.version() ^ pin.expiresAtMs() ^ pin.token() ^ deadlineMs;
            long named = MemorySum.add(MemorySum.add(numbers, pin.name()), pin.holder());
            return new Terms(deadlineMs, MemorySum.add(named, pin.principal()));
        }
    }

    private Pins(
            TreePMap<String, Pin> byName,
            TreePSet<Pin> byExpiry,
            TreePSet<Pin> byVersion,
            TreePMap<String, Integer> countByPrincipal,
            TreePMap<String, Terms> terms,
            Shares charges,
            long lastToken) {
        this.terms = terms;
        this.charges = charges;
        this.lastToken = lastToken;
        this.countByPrincipal = countByPrincipal;
        this.byName = byName;
        this.byExpiry = byExpiry;
        this.byVersion = byVersion;
    }

    private static TreePSet<Pin> orderedBy(Comparator<Pin> order) {
        return TreePSet.empty(order.thenComparing(Pin::name));
    }

    public static Pins none(long lastToken) {
        return new Pins(
                TreePMap.empty(),
                orderedBy(Comparator.comparingLong(Pin::expiresAtMs)),
                orderedBy(Comparator.comparingLong(Pin::version)),
                TreePMap.empty(),
                TreePMap.empty(),
                Shares.NONE,
                lastToken);
    }

    public long nextToken() {
        return lastToken + 1;
    }

    /** By its name, or by its {@link Pin#reference}. */
    public Pin get(String name) {
        Pin pin = Intact.get(byName, Pin.nameIn(name));
        if (pin == null || !(name.equals(pin.name()) || name.equals(pin.reference()))) {
            throw ErrorCode.UNKNOWN_PIN.exception(
                    "expected the name of a live pin; found '%.200s', which expired, was released or was never taken",
                    name);
        }
        return intact(pin);
    }

    private Pin intact(Pin pin) {
        if (!Terms.of(pin, deadlineOf(pin)).equals(terms.get(pin.name()))) {
            throw new DamagedMemory("a pin");
        }
        return pin;
    }

    /** In the order of their names. */
    public List<Pin> all() {
        return byName.values().stream().map(this::intact).toList();
    }

    public int countOf(String principal) {
        return countByPrincipal.getOrDefault(principal, 0);
    }

    /** The memory that the pins take, with that of one principal's. Without security, the principal is empty. */
    public Use useBy(String principal) {
        return charges.useBy(principal);
    }

    /** The latest deadline of the pins that keep a version, or 0 if none does. */
    public long latestDeadline(long version) {
        long latest = 0;
        for (Pin live : byVersion) {
            if (live.version() > version) {
                break;
            }
            latest = Math.max(latest, deadlineOf(live));
        }
        return latest;
    }

    private long deadlineOf(Pin pin) {
        Terms kept = terms.get(pin.name());
        return kept == null ? NO_DEADLINE : kept.deadlineMs;
    }

    /** For each pinned version, when the last pin of it or of an earlier version expires. */
    public NavigableMap<Long, Long> expiries() {
        NavigableMap<Long, Long> expiries = new TreeMap<>();
        long latest = 0;
        for (Pin live : byVersion) {
            latest = Math.max(latest, live.expiresAtMs());
            expiries.put(live.version(), latest);
        }
        return expiries;
    }

    /** The lowest pinned version, or {@link Long#MAX_VALUE}. */
    public long oldestVersion() {
        return byVersion.isEmpty() ? Long.MAX_VALUE : intact(byVersion.first()).version();
    }

    /** The lowest pinned versions, each once and in order. */
    List<Long> oldestVersions(int most) {
        return byVersion.stream().map(Pin::version).distinct().limit(most).toList();
    }

    /** Whether one of these keeps all the history that this pin would, for as long. */
    public boolean outlast(Pin pin) {
        for (Pin live : byVersion) {
            if (live.version() > pin.version()) {
                break;
            }
            if (live.expiresAtMs() >= pin.expiresAtMs()) {
                return true;
            }
        }
        return false;
    }

    public Pins take(Pin pin, long deadlineMs) {
        Pin held = Intact.get(byName, pin.name());
        if (held != null && !Objects.equals(held.principal(), pin.principal())) {
            // The list of pins hides another principal's, and so must a refusal.
            throw ErrorCode.PIN_EXISTS.exception(
                    "expected a name that no live pin has; found '%s', which another principal holds", held.name());
        }
        if (held != null) {
            throw ErrorCode.PIN_EXISTS.exception(
                    "expected a name that no live pin has; found '%s', held by '%s' at version %d",
                    held.name(), held.holder(), held.version());
        }
        Limits.atMost("pins", byName.size() + 1L, Limits.PINS);
        return new Pins(
                byName.plus(Intact.key(pin.name()), pin),
                byExpiry.plus(pin),
                byVersion.plus(pin),
                counting(pin, 1),
                terms.plus(pin.name(), Terms.of(pin, deadlineMs)),
                charging(pin, 1),
                Math.max(lastToken, pin.token()));
    }

    public Pins release(String name) {
        Pin pin = get(name);
        return new Pins(
                byName.minus(pin.name()),
                byExpiry.minus(pin),
                byVersion.minus(pin),
                counting(pin, -1),
                terms.minus(pin.name()),
                charging(pin, -1),
                lastToken);
    }

    public Pins expire(long clockMs) {
        Pins rest = this;
        while (!rest.byExpiry.isEmpty() && rest.byExpiry.first().expiresAtMs() <= clockMs) {
            rest = rest.release(rest.byExpiry.first().name());
        }
        return rest;
    }

    private Shares charging(Pin pin, int change) {
        String principal = Objects.requireNonNullElse(pin.principal(), "");
        long bytes = PIN_BYTES + Shares.bytesOf(pin.name()) + Shares.bytesOf(pin.holder()) + Shares.bytesOf(principal);
        return charges.plus(principal, change * bytes);
    }

    private TreePMap<String, Integer> counting(Pin pin, int change) {
        String principal = pin.principal();
        if (principal == null) {
            return countByPrincipal;
        }
        int count = countOf(principal) + change;
        return count == 0 ? countByPrincipal.minus(principal) : countByPrincipal.plus(principal, count);
    }

    public void write(FrameWriter out) throws IOException {
        out.item().number(lastToken);
        out.items(all(), (item, pin) -> Values.writePin(item.number(deadlineOf(pin)), pin));
    }

    public static Pins read(FrameReader in) throws IOException {
        Pins read = none(in.item().number());
        for (Map.Entry<Long, Pin> held : in.items(item -> Map.entry(item.number(), Values.readPin(item)))) {
            read = read.take(held.getValue(), held.getKey());
        }
        return read;
    }
}
