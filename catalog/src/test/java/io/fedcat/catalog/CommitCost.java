package io.fedcat.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Measures what {@code journal/decisions/history-as-changes.md} reports. It is a program, not a test: run it with {@code -Xmx6g}.
 * Requests are built beforehand, so the time is that of {@link Catalog#apply} alone.
 */
final class CommitCost {
    private static final int REQUESTS = 200_000;

    private final Fixture f;
    private final int lanes;
    private final long writer;
    private final long mover;
    private final long folder;
    private long workSchema = 1;

    private CommitCost(int tables, int lanes) {
        this.f = new Fixture(lanes);
        this.lanes = lanes;
        IntStream.range(1, tables).forEach(i -> f.save(Fixture.create(new TableName("fleet", "t" + i), 4)));
        writer = f.claim("log", ClaimKind.WRITE);
        mover = f.claim("log", ClaimKind.MOVE);
        folder = f.claim("files", ClaimKind.WRITE);
    }

    public static void main(String[] arguments) {
        for (String round : List.of("warm-up", "measured")) {
            System.out.println(round);
            new CommitCost(1, 256).publishes("publish 1 of 256 lanes", 1);
            new CommitCost(1, 256).publishes("publish 256 of 256 lanes", 256);
            new CommitCost(1, 16_384).publishes("publish 1 of 16,384 lanes", 1);
            new CommitCost(100_000, 4).publishes("publish 1 of 4 lanes, among 100,000 tables", 1);
            new CommitCost(1, 256).widened().publishes("publish 1 of 256 lanes, 10,000 columns", 1);
            new CommitCost(1, 256).filled().handOffs("hand off 1 lane, fold every 256", 256);
            new CommitCost(1, 256).filled().widened().handOffs("the same, 10,000 columns, old schema", 256);
            new CommitCost(1, 256).filled().handOffs("hand off 1 lane, fold every 4,096", 4096);
            new CommitCost(1, 64).filled().widened().alters("add, rename or drop among 10,000 columns");
            new CommitCost(1, 16_384).claimed().alters("the same among few, with 16,384 claims");
            new CommitCost(1, 16_384).takeovers("take over 1 of 16,384 one-lane claims");
        }
    }

    private CommitCost filled() {
        List<LaneRange> all = IntStream.range(0, lanes)
                .mapToObj(lane -> LaneRange.of(lane, 0, 1L << 40))
                .toList();
        f.save(new Publish(Fixture.EVENTS, "log", writer, 0, all));
        return this;
    }

    /** Hand-offs go on naming the schema before the last, as those in flight do. */
    private CommitCost widened() {
        for (int alter = 0; alter < 40; alter++) {
            int first = 250 * alter;
            f.save(f.alter(IntStream.range(first, first + 250)
                    .mapToObj(i -> Fixture.add("c" + i))
                    .toArray(SchemaEdit[]::new)));
        }
        workSchema = f.schemaId();
        f.save(f.alter(Fixture.add("last")));
        return this;
    }

    private CommitCost claimed() {
        f.save(f.alter(
                IntStream.range(0, 20).mapToObj(i -> Fixture.add("c" + i)).toArray(SchemaEdit[]::new)));
        IntStream.range(0, lanes)
                .forEach(i -> f.apply(new Command.Submit(0, RequestId.random(0), 0, takeover(i), Identity.ANYONE)));
        return this;
    }

    /** A column is added, an old one is renamed, and the new one is dropped. */
    private void alters(String title) {
        long firstSchema = f.schemaId();
        long firstVersion = f.catalog.version();
        int columns = requireNonNull(f.catalog.find(Fixture.EVENTS))
                        .schema()
                        .columns()
                        .size()
                - 10;
        Map<Integer, String> names = new HashMap<>();
        measure(title, 600, i -> {
            int old = i * 7919 % columns;
            SchemaEdit edit = switch (i % 3) {
                case 0 -> Fixture.add("new" + i);
                case 1 -> new SchemaEdit.Rename(requireNonNullElse(names.put(old, "r" + i), "c" + old), "r" + i);
                default -> new SchemaEdit.Drop("new" + (i - 2));
            };
            return Commit.of(
                    "editor", new Alter(Fixture.EVENTS, i == 0 ? firstSchema : firstVersion + i, List.of(edit)));
        });
    }

    private void publishes(String title, int lanesEach) {
        measure(title, REQUESTS / Math.min(lanesEach, 10), i -> {
            long from = 1500L * (i * lanesEach / lanes);
            List<LaneRange> ranges = IntStream.range(0, lanesEach)
                    .mapToObj(lane -> LaneRange.of((i * lanesEach + lane) % lanes, from, from + 1500))
                    .toList();
            return Commit.of("publisher-1", new Publish(Fixture.EVENTS, "log", writer, 0, ranges));
        });
    }

    private void handOffs(String title, int foldEvery) {
        List<String> listed = new ArrayList<>();
        measure(title, f.schemaId() == 1 ? REQUESTS / 4 : 600, i -> {
            long from = 47_000L * (i / lanes);
            listed.add("manifests/" + FileToken.prefix(mover) + new UUID(i, i) + ".avro");
            Destination files = new Destination.ToFiles("files", listed.get(listed.size() - 1), 47_000);
            List<LaneRange> range = List.of(LaneRange.of(i % lanes, from, from + 47_000));
            HandOff handOff = new HandOff(Fixture.EVENTS, "log", mover, workSchema, range, files);
            if (listed.size() < foldEvery) {
                return Commit.of("mover-1", handOff);
            }
            Long base = i < foldEvery ? null : Long.valueOf((long) i - foldEvery);
            Fold fold = new Fold(
                    Fixture.EVENTS, "files", folder, workSchema, base, listed, i, FileToken.prefix(folder) + i);
            listed.clear();
            return Commit.of("mover-1", handOff, fold);
        });
    }

    private void takeovers(String title) {
        measure(title, REQUESTS, this::takeover);
    }

    private AcquireClaim takeover(int i) {
        return new AcquireClaim(Fixture.EVENTS, "log", ClaimKind.MOVE, LaneSet.of(i % lanes), "mover-1", 60_000, true);
    }

    private void measure(String title, int count, IntFunction<Request<?>> requests) {
        List<Command> commands = IntStream.range(0, count)
                .<Command>mapToObj(i ->
                        new Command.Submit(i / 1000, RequestId.random(i / 1000), 0, requests.apply(i), Identity.ANYONE))
                .toList();
        Catalog start = f.catalog;
        long began = System.nanoTime();
        commands.forEach(f::apply);
        double applyMicros = (System.nanoTime() - began) / 1e3 / count;

        Catalog pinned = f.apply(new Command.Submit(
                        0,
                        new RequestId(0, "pin"),
                        0,
                        new TakePin("old", start.version(), "job", 1000),
                        Identity.ANYONE))
                .catalog();
        began = System.nanoTime();
        pinned.cutAtPin("old", List.of(Fixture.EVENTS));
        double rewindMicros = (System.nanoTime() - began) / 1e3 / count;

        long asChanges =
                heapOf(() -> replay(start, commands, step -> {}).state().versions());
        long asCopies = heapOf(() -> {
            List<Table> copies = new ArrayList<>();
            replay(
                    start,
                    commands,
                    step -> step.changed()
                            .forEach(name -> copies.add(step.catalog().find(name))));
            return copies;
        });
        long outcomes = heapOf(() -> replay(start, commands, step -> {}).state().outcomes());
        System.out.printf(
                "%-44s apply %5.1f us, rewind %5.2f us; bytes as changes %4d, as copies %5d, for the outcome %3d%n",
                title, applyMicros, rewindMicros, asChanges / count, asCopies / count, outcomes / count);
    }

    private static Catalog replay(Catalog start, List<Command> commands, Consumer<Step> observer) {
        Catalog catalog = start;
        for (Command command : commands) {
            Step step = catalog.apply(command);
            ((Answer.Decided) requireNonNull(step.answer())).outcome().orThrow();
            observer.accept(step);
            catalog = step.catalog();
        }
        return catalog;
    }

    /** The heap that a value keeps alive, beyond what the commands that made it do. */
    private static long heapOf(Supplier<Object> maker) {
        long before = usedHeap();
        Object value = maker.get();
        try {
            return usedHeap() - before;
        } finally {
            Reference.reachabilityFence(value);
            Reference.reachabilityFence(maker);
        }
    }

    private static long usedHeap() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
