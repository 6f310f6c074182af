package io.fedcat.stores.core;

import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.Tenancy;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** What has been opened for each tenancy. It is opened anew once the settings of its location have changed. */
public final class Opened<T> {
    /** @param all the {@link StoreSettings#all} that {@code own} was last compared with */
    private record Entry<T>(T value, Map<String, String> own, Object all) {}

    private final StoreSettings settings;
    private final Map<Tenancy, Entry<T>> entries = new ConcurrentHashMap<>();

    /** A query may still be reading through one of these, so they stay open for a while. */
    private final Queue<T> replaced = new ConcurrentLinkedQueue<>();

    private final Consumer<T> close;
    private final Executor later;

    /** @param later closes what was replaced, once the work that had it can be taken to have ended */
    public Opened(StoreSettings settings, Consumer<T> close, Executor later) {
        this.settings = settings;
        this.close = close;
        this.later = later;
    }

    @SuppressWarnings("ReferenceEquality") // It only spares the comparison of the settings themselves.
    public T get(Tenancy tenancy, Function<Tenancy, T> open) {
        Object all = settings.all();
        Entry<T> known = entries.get(tenancy);
        if (known != null && known.all() == all) {
            return known.value();
        }
        return entries.compute(tenancy, (key, old) -> {
                    Map<String, String> own = settings.at(key.location());
                    if (old != null && old.own().equals(own)) {
                        return new Entry<>(old.value(), own, all);
                    }
                    Entry<T> fresh = new Entry<>(open.apply(key), own, all);
                    if (old != null) {
                        retire(old.value());
                    }
                    return fresh;
                })
                .value();
    }

    private void retire(T old) {
        replaced.add(old);
        later.execute(() -> {
            if (replaced.remove(old)) {
                close.accept(old);
            }
        });
    }

    /** With those that were replaced and are still open. */
    public List<T> all() {
        return Stream.concat(replaced.stream(), entries.values().stream().map(Entry::value))
                .toList();
    }

    public void clear() {
        entries.clear();
        replaced.clear();
    }
}
