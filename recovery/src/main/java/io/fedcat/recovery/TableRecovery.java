package io.fedcat.recovery;

import io.fedcat.client.Blocking;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.restore.Quarantine;
import io.fedcat.recovery.restore.StoreCheck;
import io.fedcat.stores.bad.BadRecordFiles;
import io.fedcat.workers.WorkerContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The steps by which a table comes back after a restore or a loss, in their order: {@link #check} or {@link #accept}, {@link #salvage},
 * {@link #export} and {@link #discard}. None of them guesses what a lost catalog did, and only the last gives a stored row up.
 */
public final class TableRecovery {
    private final WorkerContext context;

    /**
     * What an operator has agreed to lose.
     *
     * @param rows exactly as many as an export has
     * @param unreadable the names of what an export cannot read
     * @param unsure also if the export is {@linkplain Export#doubts unsure}
     */
    public record GiveUp(long rows, Set<String> unreadable, boolean unsure) {
        public static final GiveUp NOTHING = new GiveUp(0, Set.of());

        public GiveUp(long rows, Set<String> unreadable) {
            this(rows, unreadable, false);
        }

        public static GiveUp allOf(Export export) {
            return new GiveUp(export.rows(), export.unreadable().keySet(), export.isUnsure());
        }
    }

    /**
     * @param what says, for people, what is or was kept
     * @param awaitsHorizon whether the table was dropped so recently that its stores could not be looked at yet
     */
    public record Kept(List<String> what, boolean awaitsHorizon) {}

    public TableRecovery(WorkerContext context) {
        this.context = context;
    }

    /** See {@link Quarantine#checkAndLift}. */
    public StoreCheck check() {
        return quarantine().checkAndLift(context.table());
    }

    /** See {@link Quarantine#accept}. */
    public List<String> accept() {
        return quarantine().accept(context.table());
    }

    /** @param source the only one to look at, if not all */
    public Salvage salvage(@Nullable String source) {
        return new Salvage(context, source);
    }

    /**
     * Writes every distinct kept row that the table does not show with the same origin and values. It changes no store, and works in
     * quarantine and beside workers.
     *
     * @param directory a new or empty one
     * @throws RecoveryRefusedException if the table cannot be read, since nothing would then tell which rows it lacks
     */
    public Export export(Path directory) throws IOException {
        return export(directory, Set.of());
    }

    /** @param lostIds of lost tables that had this one's name, though no store says so */
    public Export export(Path directory, Set<Long> lostIds) throws IOException {
        try (KeptData data = KeptData.toRead(context, new TablesWithoutPlates(lostIds))) {
            if (!lostIds.isEmpty()) {
                data.allTables()
                        .filter(living -> lostIds.contains(living.id()))
                        .findFirst()
                        .ifPresent(living -> {
                            throw new RecoveryRefusedException(
                                    "expected ids from before a restore, of tables that it has lost; found that %s has the id %s"
                                            .formatted(living.name(), living.id()));
                        });
            }
            if (!data.lostNamesakes().containsAll(lostIds)) {
                throw new RecoveryRefusedException(
                        "expected ids from before a restore, after which %s was created with a row or file store; found %s"
                                .formatted(context.table(), lostIds));
            }
            return new Exporter(data, new Comparison(data)).write(directory, UnknownPast.of(context, data));
        } catch (MissingDataException e) {
            throw unreadable("exported", String.valueOf(e.getMessage()));
        }
    }

    /** The sources at whose locations a table of this name has left rows before a restore lost it. It changes nothing. */
    public List<String> sourcesWithLostNamesakes() {
        return askIfRestored(KeptData::sourcesWithLostNamesakes);
    }

    /** Where such tables have set records aside. */
    public List<BadRecordFiles> badRecordsOfLostNamesakes() {
        return askIfRestored(KeptData::badRecordsOfLostNamesakes);
    }

    private <T> List<T> askIfRestored(Function<KeptData, List<T>> question) {
        if (Blocking.await(context.client().catalogTag()).restoredAt() == 0) {
            return List.of();
        }
        try (KeptData data = KeptData.toRead(context)) {
            return question.apply(data);
        }
    }

    /** It changes nothing, and reads no row. */
    public Kept kept() {
        try (KeptData data = KeptData.toDiscard(context)) {
            return new Kept(data.list(), data.awaitsHorizon());
        }
    }

    /**
     * Lets the collector free what is kept.
     *
     * @throws RecoveryRefusedException unless the operator has given up exactly what an export would have, and all that it cannot read
     */
    public Kept discard(GiveUp agreed) throws IOException {
        try (KeptData data = KeptData.toDiscard(context)) {
            List<String> kept = data.list();
            if (!kept.isEmpty()) {
                data.table().ifPresent(this::requireReadable);
                Comparison comparison = new Comparison(data);
                requireAgreed(data, comparison, agreed);
                data.discard(kept, () -> {
                    comparison.noteAsDiscarded();
                    data.table().ifPresent(table -> new EarlierDiscards(data.stores(), table).ruleOut());
                });
            }
            return new Kept(kept, data.awaitsHorizon());
        }
    }

    private void requireAgreed(KeptData data, Comparison comparison, GiveUp agreed) throws IOException {
        long rows;
        try {
            rows = new Exporter(data, comparison).count();
        } catch (MissingDataException e) {
            throw unreadable("discarded", String.valueOf(e.getMessage()));
        }
        List<String> reasons = new ArrayList<>();
        if (rows != agreed.rows()) {
            reasons.add(
                    ("%1$d kept rows are not in the table with the same origin and values, and may have been confirmed. To see them:"
                                    + " fedcat backup export %2$s DIR. Once you have all that you need of them, add: --give-up %1$d")
                            .formatted(rows, context.table()));
        }
        if (rows > 0 && !agreed.unsure()) {
            UnknownPast.of(context, data)
                    .forEach(doubt -> reasons.add(
                            "the export is unsure, because %s. Once you have compared its rows with the table's, add: --give-up-unsure"
                                    .formatted(doubt)));
        }
        comparison.unreadable().forEach((name, why) -> {
            if (!agreed.unreadable().contains(name)) {
                reasons.add("%s cannot be read (%s). To give it up unseen, add: --give-up-unreadable '%1$s'"
                        .formatted(name, why));
            }
        });
        if (!reasons.isEmpty()) {
            throw new RecoveryRefusedException("nothing was discarded:\n  " + String.join("\n  ", reasons));
        }
    }

    /** While the table lacks rows, what is kept may be where they are. */
    private void requireReadable(Table table) {
        StoreCheck check = StoreCheck.ofRows(context.stores(), table);
        List<String> missing = check.missing();
        if (!missing.isEmpty()) {
            throw unreadable("discarded", String.join("\n  ", missing));
        }
        if (!check.passed()) {
            throw new RecoveryRefusedException(
                    "nothing was discarded, because %s could not be checked. Bring its stores back, and run this again\n  %s"
                            .formatted(context.table(), String.join("\n  ", check.unchecked())));
        }
    }

    private RecoveryRefusedException unreadable(String verb, String what) {
        return new RecoveryRefusedException(
                ("nothing was %1$s, because %2$s cannot be read, and what is kept may be the only copy of its rows. Bring its stores back,"
                                + " or run: fedcat salvage %2$s\n  %3$s")
                        .formatted(verb, context.table(), what));
    }

    private Quarantine quarantine() {
        return Quarantine.of(context.client(), context.stores().settings())
                .orElseThrow(() -> new RecoveryRefusedException("this catalog was not restored from a backup"));
    }
}
