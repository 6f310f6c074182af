package io.fedcat.stores.propose;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.FieldLook;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields that no column reads as a log's records are decoded for their rows. It parses a record a second time only for a key
 * that is new to it, or for a struct.
 */
public final class PassingLook implements FieldLook {
    /** Keys of JSON may be data, and so without number. */
    private static final int MOST_REMEMBERED = 1000;

    private final Supplier<FieldWatch> watch;
    private final Map<String, Set<String>> seenKeys = new ConcurrentHashMap<>();
    private volatile @Nullable FieldWatch started;
    private volatile boolean missed;

    private PassingLook(Table table, Source log) {
        this.watch = () -> new FieldWatch(table, log, true);
    }

    /** It is null for a source whose unread fields nobody reports. */
    public static @Nullable PassingLook at(Table table, Source source) {
        return source.reportsFields() ? new PassingLook(table, source) : null;
    }

    @Override
    public boolean isNew(String prefix, String key) {
        return !seenKeys.getOrDefault(prefix, Set.of()).contains(key);
    }

    @Override
    public void see(String record, List<Map.Entry<String, String>> keys) {
        watch().see(record);
        for (Map.Entry<String, String> key : keys) {
            Set<String> seen = seenKeys.computeIfAbsent(key.getKey(), first -> ConcurrentHashMap.newKeySet());
            if (seen.size() < MOST_REMEMBERED) {
                seen.add(key.getValue());
            }
        }
    }

    /** A failure spoils only the look, since the record's row is sound. */
    public synchronized void see(DeclaredFields written) {
        try {
            watch().see(written);
        } catch (StoreException unanswered) {
            missed = true;
        }
    }

    @Override
    public Optional<Set<String>> unread() {
        FieldWatch used = started;
        return missed ? Optional.empty() : Optional.of(used == null ? Set.of() : Set.copyOf(used.unread()));
    }

    private FieldWatch watch() {
        FieldWatch known = started;
        return known == null ? start() : known;
    }

    private synchronized FieldWatch start() {
        if (started == null) {
            started = watch.get();
        }
        return started;
    }
}
