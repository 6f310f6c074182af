package io.fedcat.workers.publish;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.util.Futures;
import io.fedcat.model.change.Edit;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.core.cache.Block;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.bad.SettingAside;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Decodes a log's new records before it publishes them: to write a busy log's {@link Segments}, to set bad records aside, or to find new fields. */
final class DecodedWay implements Way {
    private final WorkerContext context;
    private final Commits commits;
    private final Block block;
    private final Intake intake;
    private final Segments segments;
    private final Screening screening;

    DecodedWay(WorkerContext context, Commits commits, Block block, Segments segments, Screening screening) {
        this.context = context;
        this.commits = commits;
        this.block = block;
        this.intake = new Intake(context.stores(), block);
        this.segments = segments;
        this.screening = screening;
    }

    /** Whether no record of the log may be published unseen. */
    boolean mustScreen(Table table) {
        Source log = table.source(block.source());
        return log.setsAside() || NewFieldScreen.isNeeded(context.stores().log(table, log), table, log);
    }

    /** Drops what was read ahead, and notes how many positions wait. */
    void expect(long positions) {
        intake.close();
        intake.expect(positions);
    }

    void dropWhatWasReadAhead() {
        intake.close();
    }

    @Override
    public Progress publish(Table table, Growth growth, boolean withSegments) {
        Decoding.Screen screen = table.source(block.source()).setsAside() ? screenOf(table) : null;
        LogTail seen = growth.tail();
        NewRecords records = seen == null ? intake.next(table, screen) : intake.of(seen, table, screen);
        // Its files are written while the segments are.
        CompletableFuture<Optional<Edit>> killing = CompletableFuture.supplyAsync(
                () -> screen == null ? Optional.empty() : editOf(table, screen),
                screen != null && withSegments ? Segments.THREADS : Runnable::run);
        boolean behind = records.left() > records.positions() / 8;
        if (behind && screen == null) {
            intake.readAhead(table, records);
        }
        Runnable onPublished = () -> {};
        if (withSegments && records.positions() > 0) {
            onPublished = segments.write(table, block, records);
        } else {
            records.close();
        }
        boolean saved = records.grown().isEmpty()
                || commits.publish(table, records.grown(), records.identity(), Futures.await(killing));
        if (saved) {
            onPublished.run();
        }
        if (screen != null) {
            if (!saved || Futures.await(killing).isEmpty()) {
                screen.bad().abandon();
            }
            screen.stopped().values().stream().findAny().ifPresent(why -> {
                throw stopped(screen.stopped().size(), "may be sound", why);
            });
        }
        if (!records.stopped().isEmpty()) {
            throw stopped(
                    records.stopped().size(),
                    "may need another schema",
                    records.stopped().get(0));
        }
        boolean hasMore =
                saved && records.positions() > 0 && (withSegments ? behind : records.left() > 0) && mustScreen(table);
        return new Progress(Progress.resultOf(saved), records.grown(), behind, hasMore);
    }

    private Decoding.Screen screenOf(Table table) {
        return new Decoding.Screen(
                SettingAside.screening(
                        context.stores(), table, block.source(), commits.turn().token()),
                new ConcurrentHashMap<>(),
                commits.turn()::noteProgress);
    }

    private Optional<Edit> editOf(Table table, Decoding.Screen screen) {
        DeadSet bad = screen.bad().saveOnly(lane -> !screen.stopped().containsKey(lane));
        return bad.isEmpty() ? Optional.empty() : Optional.of(screening.edit(table, bad));
    }

    private StoreException stopped(int lanes, String doubt, StoreException why) {
        return new StoreException(
                "%d lanes of '%s' are not published, for a record that %s".formatted(lanes, block.source(), doubt),
                why);
    }
}
