package io.fedcat.harness.torture.workload.rows;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Row;
import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.QueryResult;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.history.Errand;
import io.fedcat.harness.torture.history.Event.Told;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.TableName;
import io.fedcat.statements.Statements;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.correct.TableCorrector;
import io.fedcat.workers.turn.UnknownOutcomeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one statement or correction after another, in a worker process. A statement does not change rows that arrive after its cut, so one on a
 * keyed table names a single key, and one on another table only ids that have been seen. Each must then act as if it had run at its commit.
 */
final class Clerk {
    /** Short, so that an outage leaves some outcomes unknown. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** The rows that all clerks fight over, the newest, which are about to move, and any. */
    private static final List<String> PICKS = List.of("hash(id)", "id % 64 = 0 DESC, seq DESC", "random()");

    private final WorkerContext context;
    private final SqlEngine engine;
    private final Consumer<Told> onTold;
    private final Random random = new Random();

    Clerk(WorkerContext context, Consumer<Told> onTold) {
        this.context = context.withPatience(PATIENCE);
        this.engine = new SqlEngine(context.stores());
        this.onTold = onTold;
    }

    void keepWorking() {
        while (true) {
            try {
                boolean keyed =
                        context.client().cut(context.table()).join().table().keyed();
                draw(keyed).ifPresent(errand -> run(errand, keyed));
                if (!keyed && Dice.oneIn(3, random)) {
                    deleteInRowStore();
                }
            } catch (CatalogException
                    | CompletionException
                    | StoreException
                    | QueryException
                    | UnknownOutcomeException e) {
                context.reportFailure(e);
            }
            Pace.sleepUpTo(200, random);
        }
    }

    private Optional<Errand> draw(boolean keyed) {
        List<List<@Nullable Object>> found =
                new ArrayList<>(keyed || random.nextBoolean() ? pickBySql() : pickInRowStore());
        if (found.isEmpty()) {
            return Optional.empty();
        }
        Collections.shuffle(found, random);
        Errand.Kind kind = random.nextBoolean()
                ? Dice.any(List.of(Errand.Kind.values()), random)
                : Dice.any(List.of(Errand.Kind.ADD, Errand.Kind.CORRECT), random);
        List<Long> ids = kind == Errand.Kind.INSERT
                ? List.of(keyed ? random.nextInt(ChangeProducer.KEYS) : unusedId())
                : found.stream()
                        .limit(keyed ? 1 : 1 + random.nextInt(3))
                        .map(row -> (Long) requireNonNull(row.get(0)))
                        .toList();
        return Optional.of(new Errand(kind, ids, random.nextLong(1L << 48), (Long)
                requireNonNull(found.get(0).get(2))));
    }

    private List<List<@Nullable Object>> pickBySql() {
        List<List<@Nullable Object>> found = new ArrayList<>();
        String pick = "SELECT * FROM %s ORDER BY %s LIMIT 5".formatted(context.table(), Dice.any(PICKS, random));
        try (QueryResult rows = engine.query(pick, CutSource.newest(context.client()))) {
            for (List<@Nullable Object> row = rows.next(); row != null; row = rows.next()) {
                found.add(row);
            }
        }
        return found;
    }

    /** Those are corrected in place, which races with statements. */
    private List<List<@Nullable Object>> pickInRowStore() {
        return WorkerMain.oldestRows(context, random).stream()
                .limit(2)
                .map(Row::values)
                .toList();
    }

    /** The draws alone seldom leave a dead row there for a correction to meet. */
    private void deleteInRowStore() {
        List<Row> rows = WorkerMain.oldestRows(context, random);
        if (!rows.isEmpty()) {
            long id = (Long) requireNonNull(rows.get(rows.size() - 1).get(0));
            run(new Errand(Errand.Kind.DELETE, List.of(id), random.nextLong(1L << 48), 0), false);
        }
    }

    private long unusedId() {
        return Cargo.id(1 + Math.floorMod(context.name().hashCode(), 100), System.currentTimeMillis() % Cargo.id(1, 0));
    }

    private void run(Errand errand, boolean keyed) {
        WorkerContext signed = context.withName(errand.author());
        TableName table = context.table();
        switch (errand.kind()) {
            case ADD ->
                execute(
                        signed,
                        "UPDATE %s SET amount = amount + %s WHERE id IN (%s)"
                                .formatted(table, errand.amount(), errand.idList()));
            case DELETE -> {
                execute(signed, "DELETE FROM %s WHERE id IN (%s)".formatted(table, errand.idList()));
                if (!keyed) {
                    // It must miss the dead rows. A TableCorrector would ask twice, and so hide a wrong first answer.
                    Errand late = new Errand(Errand.Kind.CORRECT, errand.ids(), errand.amount(), errand.seq());
                    new Corrector(context.withName(late.author()), Tables.ROWS).apply(correctionsOf(late));
                }
            }
            case INSERT ->
                execute(
                        signed,
                        "INSERT INTO %s VALUES (%s, %s, %s)"
                                .formatted(table, errand.idList(), errand.amount(), errand.seq()));
            case CORRECT -> new TableCorrector(signed, keyed ? null : Tables.ROWS).apply(correctionsOf(errand));
        }
    }

    private static List<Correction> correctionsOf(Errand errand) {
        return errand.ids().stream()
                .map(id -> Correction.update(Map.of(Cargo.KEY, id), Map.of(Cargo.AMOUNT, errand.amount())))
                .toList();
    }

    private void execute(WorkerContext signed, String sql) {
        try {
            Statements.Result result = new Statements(context.client(), engine, table -> signed).execute(sql);
            onTold.accept(new Told(context.table(), signed.name(), result.rows(), result.version()));
        } catch (CatalogException | StoreException | QueryException e) {
            onTold.accept(new Told(context.table(), signed.name(), 0, 0));
            throw e;
        }
    }
}
