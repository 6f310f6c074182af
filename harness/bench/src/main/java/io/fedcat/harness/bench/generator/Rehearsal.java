package io.fedcat.harness.bench.generator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.harness.bench.check.Fingerprint;
import io.fedcat.harness.bench.check.Replay;
import io.fedcat.harness.bench.schedule.Draws;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.workload.Workload;
import io.fedcat.harness.bench.workload.WorkloadFile;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.function.Function;

/**
 * Shows the compiler every sort of cut before a run. Otherwise the first manifest or added column, which may not come
 * until the timed window, sends the decoder back to the interpreter and makes cuts late. No node takes part.
 */
final class Rehearsal {
    private static final int ROUNDS = 20;
    private static final int READS_PER_VERSION = 20;

    private Rehearsal() {}

    static void run() {
        Workload usual = WorkloadFile.parse("{}".getBytes(UTF_8));
        CreateTable definition = TablePlan.of(usual, "rehearsal").get(0).definition(new Draws(0));
        Replay replay = new Replay(definition, 1, 1);
        Fingerprint held = Fingerprint.of(replay.table());
        for (int round = 0; round < ROUNDS; round++) {
            for (Function<Table, Change> next : changes(round)) {
                Change change = next.apply(replay.table());
                replay.apply(change, replay.decide(change, replay.table().changedAt() + 1));
                held = read(held, replay.table());
            }
        }
    }

    private static List<Function<Table, Change>> changes(int round) {
        Function<Table, Change> publish =
                table -> new Publish(table.name(), TablePlan.LOG, 1, 0, List.of(nextPosition(table, LaneBounds::end)));
        Function<Table, Change> handOff = table -> new HandOff(
                table.name(),
                TablePlan.LOG,
                1,
                1,
                List.of(nextPosition(table, LaneBounds::start)),
                new Destination.ToFiles(TablePlan.FILES, "m" + table.changedAt(), 1));
        return List.of(
                publish,
                publish,
                handOff,
                handOff,
                table -> new Alter(
                        table.name(),
                        table.schema().id(),
                        List.of(new SchemaEdit.Add("c" + round, ColumnType.parse("long"), true))),
                table -> {
                    String first = table.source(TablePlan.FILES)
                            .files()
                            .manifests()
                            .get(0)
                            .path();
                    return new Fold(
                            table.name(),
                            TablePlan.FILES,
                            1,
                            1,
                            round == 0 ? null : round - 1L,
                            List.of(first),
                            round,
                            "s" + round);
                });
    }

    private static LaneRange nextPosition(Table table, Function<LaneBounds, LaneVector> bound) {
        long position = bound.apply(table.source(TablePlan.LOG).lanes()).get(0);
        return LaneRange.of(0, position, position + 1);
    }

    private static Fingerprint read(Fingerprint held, Table table) {
        Fingerprint last = held;
        for (CutPart part : List.of(CutPart.WHOLE, CutPart.BOUNDS, CutPart.UNCHANGED, CutPart.DELTA)) {
            byte[] reply = part.encode(held.table(), table);
            for (int i = 0; i < READS_PER_VERSION; i++) {
                last = held.next(requireNonNull(CutPart.decode(new ByteReader(reply), held.table())));
            }
        }
        return last;
    }
}
