package io.fedcat.stores.core;

import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.Tenancy;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What has been opened for each tenancy. It is opened anew once the settings of its location have changed.
 *
 * <p>What nobody has asked for in five minutes is let go, but not closed, since a long query or hand-off may still have it. It is given out again
 * for as long as anybody has it. After that the garbage collector takes it, which ends its lease of a shared client.
 */
public final class Opened<T> {
    private static final Executor A_MINUTE_LATER = CompletableFuture.delayedExecutor(1, TimeUnit.MINUTES);
    private static final int KEPT_FOR_SWEEPS = 5;

    private static final class Entry<T> {
        final WeakReference<T> value;
        final Map<String, String> own;

        /** The {@link StoreSettings#all} that {@link #own} was last compared with. */
        final Object all;

        volatile @Nullable T kept;
        volatile int unusedSweeps;

        Entry(T value, Map<String, String> own, Object all) {
            this.value = new WeakReference<>(value);
            this.kept = value;
            this.own = own;
            this.all = all;
        }
    }

    private final StoreSettings settings;
    private final Map<Tenancy, Entry<T>> entries = new ConcurrentHashMap<>();

    /** A query may still be reading through one of these, so they stay open for a while. */
    private final Queue<T> replaced = new ConcurrentLinkedQueue<>();

    private final Consumer<T> close;
    private final Executor later;
    private final Executor sweeps;
    private final AtomicBoolean isSweepDue = new AtomicBoolean();

    /** @param later closes what was replaced, once the work that had it can be taken to have ended */
    public Opened(StoreSettings settings, Consumer<T> close, Executor later) {
        this(settings, close, later, A_MINUTE_LATER);
    }

    Opened(StoreSettings settings, Consumer<T> close, Executor later, Executor sweeps) {
        this.settings = settings;
        this.close = close;
        this.later = later;
        this.sweeps = sweeps;
    }

    @SuppressWarnings("ReferenceEquality") // It only spares the comparison of the settings themselves.
    public T get(Tenancy tenancy, Function<Tenancy, T> open) {
        Object all = settings.all();
        Entry<T> entry = entries.get(tenancy);
        T value = entry == null || entry.all != all ? null : entry.kept;
        if (entry == null || value == null) {
            return renew(tenancy, all, open);
        }
        if (entry.unusedSweeps != 0) {
            entry.unusedSweeps = 0;
        }
        return value;
    }

    /** It opens under no lock, since a store that hangs must hold up no other. */
    private T renew(Tenancy tenancy, Object all, Function<Tenancy, T> open) {
        Map<String, String> own = Map.copyOf(settings.at(tenancy.location()));
        while (true) {
            Entry<T> old = entries.get(tenancy);
            T before = old == null ? null : old.value.get();
            boolean isKept = old != null && before != null && old.own.equals(own);
            T value = before != null && isKept ? before : open.apply(tenancy);
            Entry<T> fresh = new Entry<>(value, own, all);
            if (old == null ? entries.putIfAbsent(tenancy, fresh) == null : entries.replace(tenancy, old, fresh)) {
                if (before != null && !isKept) {
                    retire(before);
                }
                planSweep();
                return value;
            }
            if (!isKept) {
                close.accept(value);
            }
        }
    }

    private void retire(T old) {
        replaced.add(old);
        later.execute(() -> {
            if (replaced.remove(old)) {
                close.accept(old);
            }
        });
    }

    private void planSweep() {
        if (isSweepDue.compareAndSet(false, true)) {
            WeakReference<Opened<T>> unlessDropped = new WeakReference<>(this);
            sweeps.execute(() -> sweep(unlessDropped.get()));
        }
    }

    private static <T> void sweep(@Nullable Opened<T> opened) {
        if (opened == null) {
            return;
        }
        opened.isSweepDue.set(false);
        opened.entries.forEach((tenancy, entry) -> {
            int unused = entry.unusedSweeps;
            if (unused < KEPT_FOR_SWEEPS) {
                entry.unusedSweeps = unused + 1;
            } else if (entry.kept != null) {
                entry.kept = null;
            } else if (entry.value.refersTo(null)) {
                opened.entries.remove(tenancy, entry);
            }
        });
        if (!opened.entries.isEmpty()) {
            opened.planSweep();
        }
    }

    /** With those that were replaced and are still open. */
    public List<T> all() {
        return Stream.concat(
                        replaced.stream(),
                        entries.values().stream()
                                .map(entry -> entry.value.get())
                                .filter(Objects::nonNull))
                .toList();
    }

    public void clear() {
        entries.clear();
        replaced.clear();
    }
}
