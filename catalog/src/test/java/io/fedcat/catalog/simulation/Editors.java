package io.fedcat.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Those who change what a table is: its columns, mappings, sources and lanes. */
final class Editors {
    private static final List<ColumnType> TYPES =
            Stream.of("int", "long", "float", "double").map(ColumnType::parse).toList();
    private static final List<ColumnSpec> FIRST_COLUMNS = List.of(
            new ColumnSpec("id", ColumnType.parse("int"), true),
            new ColumnSpec("a", ColumnType.parse("float"), false),
            new ColumnSpec("b", ColumnType.parse("int"), false));

    private final World world;
    private final Writers writers;

    Editors(World world, Writers writers) {
        this.world = world;
        this.writers = writers;
    }

    Work create(Dice dice, TableName name) {
        List<SourceSpec> sources = Arrays.stream(SourceKind.values())
                .map(kind -> spec(dice, kind, kind.toString(), null, Map.of()))
                .toList();
        return new Work("create", new CreateTable(name, FIRST_COLUMNS, sources), now -> Work.Verdict.REFUSED, after -> {
            world.forget(name);
            FIRST_COLUMNS.forEach(column -> world.truth(name).addColumn(column.name(), column.type(), column.key()));
        });
    }

    Work drop(Table cut) {
        return new Work(
                "drop",
                new DropTable(cut.name(), cut.schema().id()),
                now -> Work.Verdict.of(hasSameSchema(now, cut), true),
                after -> world.claims.end(claim -> claim.table().equals(cut.name())));
    }

    /** A file store may come with rows. */
    Work attach(Dice dice, Table cut) {
        SourceKind kind = dice.pick(List.of(SourceKind.values()));
        SourceSpec.ExistingSnapshot snapshot =
                kind == SourceKind.FILES && dice.oneIn(3) ? new SourceSpec.ExistingSnapshot(0, "existing") : null;
        SourceSpec spec = spec(dice, kind, kind + (dice.oneIn(3) ? "2" : ""), snapshot, keysFor(kind, cut));
        return new Work(
                "attach",
                new AttachSource(cut.name(), cut.schema().id(), spec),
                now -> Work.Verdict.of(
                        hasSameSchema(now, cut)
                                && now.find(spec.name()).isEmpty()
                                && !world.truth(cut.name()).detachedRowStores.contains(spec.name())
                                && !world.truth(cut.name()).publishedLogs.contains(spec.name())
                                && IntStream.range(0, spec.lanes())
                                        .noneMatch(lane -> world.truth(cut.name())
                                                .repeatsAnOrigin(
                                                        spec.name(),
                                                        lane,
                                                        spec.start().get(lane))),
                        true),
                after -> {
                    if (snapshot != null) {
                        Row row = writers.newRow(dice, cut.schema());
                        world.stores.write(after.source(spec.name()), snapshot.metadata(), List.of(row));
                        world.truth(cut.name()).insert(row);
                    }
                });
    }

    /** A log returns under its name: where it ended, beyond a gap, or too early. */
    Work attachAgain(Dice dice, Table cut, Source former) {
        Truth truth = world.truth(cut.name());
        String name = former.name();
        int lanes = former.lanes().count();
        long[] start = new long[lanes];
        for (int lane = 0; lane < lanes; lane++) {
            long end = former.lanes().end().get(lane);
            start[lane] = dice.oneIn(4) && end > 0 && truth.repeatsAnOrigin(name, lane, end - 1)
                    ? end - 1
                    : end + dice.below(2);
        }
        SourceSpec spec = new SourceSpec(
                name,
                SourceKind.LOG,
                former.location(),
                lanes,
                LaneVector.of(start),
                null,
                StoredRow.FIELD_OFFSET,
                keysFor(SourceKind.LOG, cut));
        return new Work(
                "attach again",
                new AttachSource(cut.name(), cut.schema().id(), spec),
                now -> Work.Verdict.of(
                        hasSameSchema(now, cut)
                                && now.find(name).isEmpty()
                                && IntStream.range(0, lanes)
                                        .noneMatch(lane -> truth.repeatsAnOrigin(name, lane, start[lane])),
                        true),
                after -> {
                    truth.formerLogs.remove(name);
                    world.exposed(after.source(name));
                });
    }

    private SourceSpec spec(
            Dice dice,
            SourceKind kind,
            String name,
            SourceSpec.@Nullable ExistingSnapshot snapshot,
            Map<String, String> mapping) {
        int lanes = kind == SourceKind.FILES ? 0 : 1 + dice.below(2);
        LaneVector start = LaneVector.of(
                LongStream.generate(() -> dice.below(3)).limit(lanes).toArray());
        return new SourceSpec(
                name, kind, "store" + world.stores.unique(), lanes, start, snapshot, StoredRow.FIELD_OFFSET, mapping);
    }

    /** A log that follows a detached log may have to name its keys. */
    private static Map<String, String> keysFor(SourceKind kind, Table cut) {
        return kind == SourceKind.LOG
                ? cut.schema().columns().stream().collect(Collectors.toMap(Column::name, Column::name))
                : Map.of();
    }

    Work detach(Dice dice, Table cut, Source source) {
        boolean discard = source.showsAttachedTable() && dice.oneIn(2);
        return new Work(
                "detach",
                new DetachSource(cut.name(), cut.schema().id(), source.name(), discard),
                now -> Work.Verdict.of(hasSameSchema(now, cut), false),
                after -> {
                    world.claims.end(claim ->
                            claim.table().equals(cut.name()) && claim.source().equals(source.name()));
                    if (discard) {
                        world.stores
                                .visible(source)
                                .forEach(row -> world.truth(cut.name())
                                        .delete(row.read(cut.schema(), source).origin()));
                    }
                    if (source.kind() == SourceKind.ROWS) {
                        world.truth(cut.name()).detachedRowStores.add(source.name());
                    } else if (world.truth(cut.name()).publishedLogs.contains(source.name())) {
                        List<Table> earlier = world.past.valuesOf(after);
                        earlier.get(earlier.size() - 1)
                                .find(source.name())
                                .ifPresent(log ->
                                        world.truth(cut.name()).formerLogs.put(log.name(), log));
                    }
                });
    }

    Work addLane(Dice dice, Table cut, Source source) {
        int count = source.lanes().count();
        long start = dice.below(3);
        return new Work(
                "add lanes",
                new AddLanes(cut.name(), cut.schema().id(), source.name(), count, LaneVector.of(start)),
                now -> Work.Verdict.of(
                        hasSameSchema(now, cut)
                                && now.source(source.name()).lanes().count() == count
                                && !world.truth(cut.name()).repeatsAnOrigin(source.name(), count, start),
                        true),
                after -> {});
    }

    /** Names are few, so columns are often dropped and added again, or edited twice in one alter. */
    Work alter(Dice dice, Table cut) {
        List<SchemaEdit> edits = Stream.generate(() -> edit(dice, cut))
                .limit(dice.oneIn(4) ? 2 : 1)
                .toList();
        return new Work(
                edits.size() > 1
                        ? "alter twice"
                        : "alter: " + edits.get(0).getClass().getSimpleName(),
                new Alter(cut.name(), cut.schema().id(), edits),
                now -> Work.Verdict.of(hasSameSchema(now, cut), false),
                after -> edits.forEach(edit -> applyToTruth(edit, after)));
    }

    private static SchemaEdit edit(Dice dice, Table cut) {
        String name = dice.pick(StoredRow.NAMES);
        int kind = dice.below(cut.sources().isEmpty() ? 9 : 11);
        if (kind < 4) {
            // A change is also tried out under another id, and must give the same key then.
            return new SchemaEdit.Add(name, dice.pick(TYPES), dice.oneIn(3), 1);
        } else if (kind < 6) {
            return new SchemaEdit.Drop(name);
        } else if (kind < 7) {
            return new SchemaEdit.Rename(name, dice.pick(StoredRow.NAMES));
        } else if (kind < 9) {
            return new SchemaEdit.Widen(name, TYPES.get(dice.oneIn(2) ? 1 : 3));
        }
        Source source = dice.pick(cut.sources());
        return new SchemaEdit.Remap(name, source.name(), dice.pick(StoredRow.foreignFields(source.kind())));
    }

    private void applyToTruth(SchemaEdit edit, Table after) {
        Truth truth = world.truth(after.name());
        if (edit instanceof SchemaEdit.Add add) {
            truth.addColumn(add.column(), add.type(), false);
            if (add.uniqueField()) {
                after.sources().stream()
                        .filter(source -> source.kind() == SourceKind.LOG)
                        .forEach(world.stores::produceAsMapped);
            }
            return;
        }
        Column column = truth.column(edit.column());
        if (edit instanceof SchemaEdit.Drop) {
            truth.dropColumn(column);
        } else if (edit instanceof SchemaEdit.Rename rename) {
            truth.redefine(column, rename.to(), column.type());
        } else if (edit instanceof SchemaEdit.Remap remap) {
            Source source = after.source(remap.source());
            world.exposed(source);
            for (StoredRow row : world.stores.visible(source)) {
                truth.update(
                        row.origin(),
                        column.id(),
                        Row.fit(column.type(), row.fields().get(remap.field())));
            }
        } else if (edit instanceof SchemaEdit.Widen widen) {
            assertThat(TYPES.indexOf(widen.type())).as("the wider type").isEqualTo(TYPES.indexOf(column.type()) + 1);
            truth.redefine(column, column.name(), widen.type());
            if (column.type().kind() == ColumnType.Kind.FLOAT) {
                showAllDigits(truth, column, after);
            }
        }
    }

    /** No value changes, except where a remap had put the column on a field of doubles outside a log. */
    private void showAllDigits(Truth truth, Column column, Table after) {
        for (Source source : after.sources()) {
            world.exposed(source);
            for (Field field : source.mapping()) {
                if (field.column() == column.id() && source.kind() != SourceKind.LOG) {
                    world.stores.visible(source).stream()
                            .filter(row -> truth.row(row.origin()).values().containsKey(column.id()))
                            .forEach(row -> truth.update(
                                    row.origin(), column.id(), row.fields().get(field.name())));
                }
            }
        }
    }

    private static boolean hasSameSchema(Table now, Table cut) {
        return now.schema().id() == cut.schema().id();
    }
}
