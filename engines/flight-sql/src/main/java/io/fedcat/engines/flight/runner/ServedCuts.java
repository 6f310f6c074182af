package io.fedcat.engines.flight.runner;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.engines.flight.link.CutWish;
import io.fedcat.engines.flight.link.Link;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.Limits;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** The cuts that the server takes for this runner, which has no credential. The server keeps each pinned for as long as its call lasts. */
final class ServedCuts {
    private static final int MOST_HELD = 64;

    private final Cache<TableName, Table> held =
            Caffeine.newBuilder().maximumSize(MOST_HELD).executor(Runnable::run).build();
    private final Link betweenCalls;

    /** An interrupt of the asking thread would close the link. */
    private final Executor asker = Executors.newSingleThreadExecutor();

    ServedCuts(Link betweenCalls) {
        this.betweenCalls = betweenCalls;
    }

    CutSource of(CallControl call) {
        return names -> take(names, call::askForACut);
    }

    /** For work that outlasts the call that began it. */
    CutSource newest() {
        return names -> take(names, wish -> CallControl.await(CompletableFuture.supplyAsync(() -> ask(wish), asker)));
    }

    private HeldCut take(List<TableName> names, Function<CutWish, byte[]> ask) {
        List<Table> bases = Limits.some("tables", names, Limits.TABLES_PER_CUT).stream()
                .map(name -> requireNonNullElse(held.getIfPresent(name), TableDelta.blank(name)))
                .toList();
        byte[] answer =
                ask.apply(new CutWish(bases.stream().map(CutWish.Held::of).toList()));
        Cut cut = CutWish.cutIn(answer, bases);
        cut.tables().forEach(table -> held.put(table.name(), table));
        return CutSource.of(cut).take(names);
    }

    private byte[] ask(CutWish wish) {
        try {
            betweenCalls.write(wish.bytes());
            return betweenCalls.readAnswer();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
