package io.fedcat.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Snapshots;
import io.fedcat.catalog.Step;
import io.fedcat.model.Limits;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Performs actions, and after each holds the catalog to the naive world. */
final class Simulation {
    private static final List<TableName> TABLES = List.of(TableName.parse("sim.busy"), TableName.parse("sim.quiet"));
    private static final List<Long> PAUSES_MS = List.of(250L, 250L, 1_000L, 2_000L, 2_000L, 31_000L, 64_000L, 500_000L);
    private static final int MAX_WAITING = 5;

    private final World world = new World();
    private final Replicas replicas = world.replicas;
    private final Writers writers = new Writers(world);
    private final Movers movers = new Movers(world, writers);
    private final Editors editors = new Editors(world, writers);
    private final List<Work> waiting = new ArrayList<>();
    private final Set<String> seen = new TreeSet<>();

    /** Returns the kinds of saved work, and the codes of the refusals, that the run came upon. */
    static Set<String> run(List<Action> actions) {
        Simulation simulation = new Simulation();
        actions.forEach(simulation::perform);
        simulation.finish();
        return simulation.seen;
    }

    private void perform(Action action) {
        Dice dice = new Dice(action.seed());
        TableName name = TABLES.get(dice.oneIn(5) ? 1 : 0);
        Table table = replicas.catalog().find(name);
        if (table == null) {
            commit(List.of(editors.create(dice, name)));
            return;
        }
        switch (action.kind()) {
            case COMMIT_WAITING -> commitWaiting(dice);
            case CLAIM -> changeClaim(dice, table);
            case PIN -> note(world.past.changePin(dice));
            case TICK -> replicas.tick(dice.pick(PAUSES_MS), dice.below(3));
            case RETRY -> seen.add(replicas.retry(dice) instanceof Outcome.Unknown ? "forgotten" : "retried");
            case RESTORE -> replicas.restore();
            case COLLECT -> world.past.audit(name, world.stores);
            case COMMIT_ELSEWHERE -> commitElsewhere();
            case NONSENSE -> rehearseNonsense(new Nonsense(dice, table, world.claims.on(name)));
            default ->
                prepare(action.kind(), dice, world.cutFor(dice, table)).ifPresent(work -> commitOrHold(dice, work));
        }
        world.past.checkHorizon();
        if (replicas.catalog().find(name) != null) {
            assertThat(replicas.catalog().claims(name).claims()).isEqualTo(world.claims.on(name));
        }
    }

    private Optional<Work> prepare(Action.Kind kind, Dice dice, Table cut) {
        Optional<Source> laned = dice.source(cut, SourceKind.LOG, SourceKind.ROWS);
        return switch (kind) {
            case PUBLISH -> laned.map(source -> writers.publish(dice, cut, source));
            case CORRECT -> dice.source(cut, SourceKind.ROWS).flatMap(source -> writers.correct(dice, cut, source));
            case SEAL -> dice.source(cut, SourceKind.ROWS).map(source -> writers.seal(dice, cut, source));
            case HAND_OFF -> laned.flatMap(source -> movers.handOff(dice, cut, source));
            case FOLD -> dice.source(cut, SourceKind.FILES).map(source -> movers.fold(dice, cut, source));
            case ADD_LANE -> laned.map(source -> editors.addLane(dice, cut, source));
            case ATTACH ->
                Optional.of(dice.anyOf(
                                List.copyOf(world.truth(cut.name()).formerLogs.values()))
                        .filter(former -> dice.oneIn(2))
                        .map(former -> editors.attachAgain(dice, cut, former))
                        .orElseGet(() -> editors.attach(dice, cut)));
            case DETACH -> dice.anyOf(cut.sources()).map(source -> editors.detach(dice, cut, source));
            case DROP -> Optional.of(editors.drop(cut));
            default -> Optional.of(editors.alter(dice, cut));
        };
    }

    private void commitOrHold(Dice dice, Work work) {
        if (dice.oneIn(2)) {
            commit(List.of(work));
            return;
        }
        waiting.add(work);
        if (waiting.size() > MAX_WAITING) {
            commit(List.of(waiting.remove(0)));
        }
    }

    private void commitWaiting(Dice dice) {
        if (waiting.size() >= MAX_WAITING - 2) {
            commit(Stream.generate(() -> waiting.remove(dice.below(waiting.size())))
                    .limit(dice.oneIn(4) ? 2 : 1)
                    .toList());
        }
    }

    /** A commit of several changes must be saved exactly if they would be, one after another. */
    private void commit(List<Work> works) {
        List<Runnable> effects = rehearseOneByOne(works);
        Outcome<?> outcome = replicas.submit(
                new Commit("simulation", works.stream().map(Work::change).toList()));
        assertThat(Replicas.isSaved(outcome)).as("%s", outcome).isEqualTo(effects.size() == works.size());
        note(outcome);
        if (Replicas.isSaved(outcome)) {
            world.past.nextVersion(outcome);
            effects.forEach(Runnable::run);
            works.forEach(work -> seen.add(work.label()));
            List<TableName> names =
                    works.stream().map(work -> work.change().table()).distinct().toList();
            seen.add(works.size() + " changes to " + names.size() + " tables");
            names.forEach(this::checkRows);
        }
    }

    private List<Runnable> rehearseOneByOne(List<Work> works) {
        List<Runnable> effects = new ArrayList<>();
        Catalog catalog = replicas.catalog();
        for (Work work : works) {
            Table before = catalog.find(work.change().table());
            Step step = Replicas.rehearse(catalog, Commit.of("rehearsal", work.change()));
            Outcome<?> outcome = Replicas.outcomeOf(step);
            // The world knows nothing yet of the earlier changes of the commit, so it can judge only the first.
            if (effects.isEmpty() && before != null) {
                assertThat(work.verdict().apply(before))
                        .as("the verdict on %s, which got %s", work.change(), outcome)
                        .isNotEqualTo(Replicas.isSaved(outcome) ? Work.Verdict.REFUSED : Work.Verdict.SAVED);
            }
            if (!Replicas.isSaved(outcome)) {
                break;
            }
            catalog = step.catalog();
            Table after = Objects.requireNonNullElse(catalog.find(work.change().table()), before);
            effects.add(() -> work.effect().accept(after));
        }
        return effects;
    }

    private void checkRows(TableName name) {
        Table table = replicas.catalog().find(name);
        Truth.Contents expected = table == null ? null : world.truth(name).contents();
        if (table != null) {
            assertThat(Truth.Contents.scanned(table, world.stores))
                    .as("%s", table)
                    .isEqualTo(expected);
        }
        world.past.copy(name, table, expected);
    }

    private void changeClaim(Dice dice, Table table) {
        if (dice.oneIn(3)) {
            world.claims.renew(world.claims.anyToken(dice));
        } else if (dice.oneIn(3)) {
            world.claims.release(world.claims.anyToken(dice));
        } else {
            dice.source(table, SourceKind.LOG, SourceKind.ROWS)
                    .map(source -> world.claims.acquire(
                            dice,
                            table.name(),
                            source,
                            dice.pick(List.of(ClaimKind.WRITE, ClaimKind.MOVE)),
                            LaneSet.of(dice.lanes(source)),
                            dice.oneIn(2)))
                    .ifPresent(this::note);
        }
    }

    /** Enough commits to other tables that the history fills chunks, and forgets them. */
    private void commitElsewhere() {
        TableName name = new TableName("other", "t" + world.stores.unique());
        List<ColumnSpec> columns = List.of(new ColumnSpec("id", ColumnType.parse("long"), true));
        for (int i = 0; i < 40; i++) {
            world.past.nextVersion(replicas.submit(Commit.of("other", new CreateTable(name, columns, List.of()))));
            world.past.nextVersion(replicas.submit(
                    Commit.of("other", new DropTable(name, replicas.catalog().version()))));
        }
    }

    /** Whatever is saved must leave a state that passes the checks of a restore. */
    private void rehearseNonsense(Nonsense nonsense) {
        for (int i = 0; i < 20; i++) {
            Step step = Replicas.rehearse(replicas.catalog(), Commit.of("nonsense", nonsense.change()));
            if (Replicas.isSaved(Replicas.outcomeOf(step))) {
                Snapshots.restore(Snapshots.of(step.catalog()));
            }
        }
    }

    private void note(Outcome<?> outcome) {
        if (outcome instanceof Outcome.Refused<?> refused) {
            seen.add(refused.code().label());
        }
    }

    /** Left alone, the horizon must reach the newest version, and collecting up to it must lose nothing. */
    private void finish() {
        TABLES.forEach(name -> world.past.audit(name, world.stores));
        replicas.tick(0, 0);
        replicas.tick(Limits.TTL_MS, 0);
        world.past.checkHorizon();
        assertThat(replicas.catalog().clock().horizon())
                .isEqualTo(replicas.catalog().version());
        replicas.restore();
        TABLES.forEach(name -> world.past.audit(name, world.stores));
    }
}
