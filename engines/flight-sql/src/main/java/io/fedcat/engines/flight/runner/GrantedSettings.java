package io.fedcat.engines.flight.runner;

import io.fedcat.data.error.StoreException;
import io.fedcat.engines.flight.link.Access;
import io.fedcat.engines.flight.link.Link;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The stores' settings that the server has given this runner, which are those of the tables that it has been given. */
final class GrantedSettings implements Supplier<SortedMap<String, Map<String, String>>> {
    /** As often as the server looks at its file. */
    private static final Duration ASK_AGAIN_AFTER = Duration.ofSeconds(1);

    private record Grant(Map<String, Map<String, String>> settings, long atNanos) {}

    private final Link link;
    /** An interrupt of a query's thread would close the link. */
    private final Executor asker = Executors.newSingleThreadExecutor();

    private final Map<List<String>, Grant> byLocations = new ConcurrentHashMap<>();
    private volatile SortedMap<String, Map<String, String>> all = new TreeMap<>();

    GrantedSettings(Link link) {
        this.link = link;
    }

    @Override
    public SortedMap<String, Map<String, String>> get() {
        return all;
    }

    /** Call it before a table's stores are opened. */
    void obtain(@Nullable String credential, Table table, long version) {
        Access.Wish wish = new Access.Wish(
                credential,
                table.name().toString(),
                version,
                table.sources().stream().map(Source::location).toList());
        try {
            if (!isFresh(wish)) {
                CompletableFuture.runAsync(() -> ask(wish), asker).join();
            }
        } catch (CompletionException e) {
            throw new StoreException(
                    "could not get the settings of the stores of " + table.name(),
                    Objects.requireNonNullElse(e.getCause(), e));
        }
    }

    private boolean isFresh(Access.Wish wish) {
        Grant last = byLocations.get(wish.locations());
        return last != null && System.nanoTime() - last.atNanos() < ASK_AGAIN_AFTER.toNanos();
    }

    private void ask(Access.Wish wish) {
        Access access;
        try {
            access = wish.askOn(link);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        access.properties().forEach(System::setProperty);
        access.variables().forEach(Environment::set);
        SortedMap<String, Map<String, String>> next = new TreeMap<>(all);
        Optional.ofNullable(byLocations.get(wish.locations()))
                .ifPresent(last -> next.keySet().removeAll(last.settings().keySet()));
        next.putAll(access.settings());
        if (!next.equals(all)) {
            all = next;
        }
        byLocations.put(wish.locations(), new Grant(access.settings(), System.nanoTime()));
    }
}
